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
