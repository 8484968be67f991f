# Coordinators

## Problem

A query is written in the asking peer's layout, so that peer is the obvious place to plan it. With 800 peers in 64 MiB
each, it cannot: planning needs the SQL parser, 3,200 compiled mappings and compiled code, and most peers are asked too
seldom to have any of these warm. The first plan for 800 peers in a new JVM took 2.6 s on a busy machine, and the
following ones 0.3 to 0.9 s. On 30 peers a coordinator held 235 to 325 MiB.

## Options

| Option | Assessment |
| --- | --- |
| Every peer plans | Kept for networks without coordinators, and as the last resort. |
| Forward to a random coordinator. Not built. | Every coordinator would need every asker's plans, and would repair each of them after each edit. |
| Forward to one fixed coordinator. Not built. | Half of all queries can be asked at one hub, and a coordinator may have one core. |
| **Rendezvous hash, with spill** | Plans stay cached at the first choice. An asker with 8 queries there sends the next to its second choice, which needs no extra message. A coordinator that has more plans in progress than cores, or is warming up, declines at once, unless the asker was refused in the last 3 s. |
| Hedge a slow request. Not built. | The transport already fails a request to a silent peer after 450 ms. A hedge cannot tell a dead coordinator from a slow query, so it would double the load just when the network is slow. |

[Distance, delay and busy askers](coordinator-choice.md) were added later. The spill threshold of 8 is reasoned, not tuned: 200 queries a second at 100 ms keep 20 in flight, which spreads a hub over
three coordinators. Among many coordinators it was later lowered: see [real-machines.md](real-machines.md).

## Threads

Each running query has a platform thread. Virtual threads are not preempted, so on one core a plan of 100 ms would hold
up every cached query behind it. Admission bounds the threads at 256.

## Versions

The query runs on the local graph while the version is confirmed, so confirmation adds no latency. If the confirmed
version is newer, the first run is cancelled, and its error is discarded too: a query on a table that was published a
moment ago must not fail. Waiting for the confirmation holds no thread and no admission slot, so without a quorum the
queries that name a version still get through. A coordinator that cannot confirm within a second passes the query on,
since it may be the only peer that is cut off.

## Cost

With a cached plan for 800 peers, about 60 rows and a dispatcher that replies at once, the means of 4,000 queries on a
busy machine were:

| Query | Parse and plan | Execute | Write JSON |
| --- | --- | --- | --- |
| By person | 105 µs | 166 µs | 138 µs |
| Join across peers | 111 µs | 296 µs | 103 µs |

## Warm-up

A coordinator runs up to 300 queries derived from the mappings, for at most 4 s and without sending a message. While a
network is set up, the first graph is nearly empty, so the warm-up repeats whenever the mappings have doubled. Its gain
was not measured: the one comparison ran while the machine's load changed fivefold.

## The thresholds in full

An asking peer keeps to one coordinator, so that its plans stay cached, unless one of these applies:

| Condition | Effect |
| --- | --- |
| Another is nearer, by the round trip of a TCP handshake | It uses those within 1.5 times the shortest round trip plus 10 ms. It measures at its start, and every 5 minutes while it is asked. |
| Queries wait at the coordinator, are slow in transit, or are refused | The average delay beyond 25 ms counts as distance. It halves each minute, so the coordinator is tried again. |
| The peer is busy | For each 2 queries a second it uses one more coordinator, and divides its SQL texts among them. |
| It has 8 queries at the coordinator; with many coordinators, as few as 2 | Further ones go to its next choice. |
| The coordinator is down or starting | The query goes to the next choice. |

A coordinator that has started declines queries for up to 20 s. It plans those meanwhile, or sample queries if none arrive. For
another 20 s it takes a query only while it runs no search and fewer than 8 queries. If no other coordinator can take a query, it takes all for 2 s.

While all coordinators are down, one member stands in for all: the running voter whose name sorts last. In a network of up to 64 members, it does so at once, and if it and the next one fail, the asking peer runs the query.
In a larger network, it first probes the coordinators for 4 s. Meanwhile a query waits for a coordinator or the voter, for half of its timeout and at most 3 s, and then gets 503.
A query whose coordinator or gateway exits or falls silent is sent again once, on a connection that has answered since, and not at all if its request exceeds 64 KiB. After that it gets 503 `unavailable`.

| Limit | Value | Beyond it |
| --- | --- | --- |
| Memory for the rows of all queries | A third of the coordinator's heap, plus 1 MiB a query. Large requests and [results in transit](../docs/querying.md#limits) count toward it, and the latter may raise the total to 40%. 100,000 rows of two text columns fit a heap of 256 MiB. | `partial`, `row_limit`; `overloaded` if other queries hold the memory |
| Queries running at one coordinator | As many as it answers in a second, from 64 to 256. While its cores are saturated, as many as it answers in 500 ms, at least 16. Down to 4 while its network thread is over 100 ms behind. One asking peer gets three quarters at most. A query does not count while it waits for a plan, nor, unless the cores are saturated, while it waits for only the last tenth of its peers. | The query waits for up to a third of the remaining time; then 429 |
| Searches for new plans at one coordinator | One for every two cores, or down to one for every eight while searches wait for a core; at least two. Small repairs after an edit do not count, nor does one search in the background. | The same |
| Queries that hold or request more than 20,000 rows, at one coordinator | One for every four cores, at least one, for each asking peer; twice that in all. A query does not count once it has waited 500 ms for only stalled members. | The same |
| Queries waiting for one of these three limits | 512; a quarter of the limit, at least 16, once the queue has not emptied for a second. While it refuses queries, each waits only a quarter as long. | 429 |
| Queries in progress at one asking peer | 512 for one token, and three quarters of what other tokens leave of 683 | 429 |
| Queries of one token with one SQL text | None, until eight consecutive answers of 16 KiB or more list a member as `overloaded`. Each such answer halves the limit, down to 2, and others raise it slowly. It ends after 5 s without such a query. | 429 |
| Queries in progress at one coordinator, counted or not | 2,048 | 429 |
| New HTTP and HTTPS connections | As many as the peer can serve | Once more than 16 in a row have each waited 250 ms, and that has lasted 250 ms: 429, or for HTTPS a closed connection. Over HTTP, 16 requests a second for `/ready` or `/health` pass. |
| Queries of one token that are refused or miss their deadline | Two for each answer, and four a second; eight at once | 429 from the asking peer, without a round trip |
| Queries of more than 16 KiB in progress at one peer | Each is charged a hundred times its size to the memory for rows. One of any size fits an idle peer. | 429 |

A full queue refuses the asking peer with the most waiting queries. The coordinator sends about one byte for each path of the coverage, and the asking peer adds the names, which it
receives again only after a member or a mapping was added or removed. Compressing a response costs the asking peer about 5 ms for each MB.
