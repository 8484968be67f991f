# Choosing a coordinator

## Problem

An asker went to the first coordinator of a [rendezvous hash](coordinators.md) of its name, until it had 8 queries there. That ignored three things:

- **Skew.** Under Zipf's law the busiest of 800 askers sends 14% of all queries, as much as one of seven coordinators should get.
- **Distance.** A coordinator at another site costs a round trip.
- **Slowness.** A coordinator that still answered pings kept its askers, however late its replies were.

## Options

| Option | Finding |
| --- | --- |
| Hash the asker and the SQL text, always | Not built. Each of 800 askers would need a TLS connection to each coordinator. |
| **Hash the SQL text among as many coordinators as the asker's rate warrants** | Chosen. Each text stays in one plan cache, and quiet askers keep one connection. |
| Rank by the latency of the asker's own queries | Not built. Queries differ a hundredfold in cost, and a quiet asker has few samples. |
| Let coordinators exchange their load, and decline | Not built. A decline costs a round trip on the very link that is slow. |
| **Each reply carries the coordinator's mean wait and its own service time** | Chosen. Both the wait and the unexplained transit time are near zero when all is well, so no comparison with others is needed. |
| **Distance from a TCP handshake** | Chosen. It needs no TLS, and the kernel's estimate excludes the asker's own load. It does not see past a proxy; the transit time does. |

An untried coordinator counts as no faster once two have been measured. Otherwise each asker of an overloaded network would shake hands with all.
The thresholds are reasoned, not tuned.

## Balance

The real ranking, without a network: 800 askers, 400 queries a second, seven coordinators, 100 equally frequent texts for each busy asker, and
100 random sets of names. Spilling is left out. An even share is 57 a second.

| Rule | Busiest: median, worst | Idlest: median |
| --- | --- | --- |
| The asker's name alone | 100, 141 | 31 |
| With the spread of busy askers | 65, 73 | 50 |

## On a cluster

24 peers of the simple generator, three coordinators, 30 queries a second and a timeout of 2 s. The builds ran side by side, twice, at a load average of
300 to 450 on 32 cores. Only large differences mean anything. The builds also differ in [the transport](large-messages.md).

| Case | Before | After |
| --- | --- | --- |
| Steady: queries at each coordinator | 130, 350, 91; the same | 192, 229, 199; 292, 129, 191 |
| Steady: p99 | 144, 251 ms | 199, 403 ms |
| One coordinator is paused for 150 ms in every 200: its share | 16%, 17% | 8%, 12% |
| The same: p99 | 439, 573 ms | 342, 428 ms |
| The busiest gets almost no CPU: complete answers of 982 | 127, 276 | 909, 928 |
| The same: responses later than the timeout plus 250 ms | 30, 18 | 0, 0 |
| The first 15 s of a cold cluster: complete answers of 401, with a third run | 178, 260, 5 | 90, 150, 206 |
| The same: late responses | 37, 5, 133 | 92, 29, 5 |

The starved coordinator is a member too, so some answers stay partial. The steady p99 was worse in both runs. More coordinators then plan a busy asker's shapes, which
may be the cause. Distance has unit tests only.

## Warm-up

A starting coordinator now plans the queries that it declines, instead of samples, so it fills its caches for the askers that will come. Its warm-up queries are no
longer logged. The cold rows above show no gain from this: two runs of three were worse. A restart under load was not measured on a machine quiet enough to tell.

## One stand-in

The [history checker](history-checker.md) found answers that listed healthy peers as `timeout` while both coordinators were down. Each asking peer
stood in for itself, so all of them loaded the parser, compiled the graph and planned every shape at the same moment. On one machine that starved the
peers that they then asked.

To force it, 12 peers got 60 queries a second with a timeout of 2 s, and both coordinators were paused for 7 s. Load averages were 45 to 110 on 32 cores.

| Stand-in | Runs | Answers with all healthy peers, of 420 | Answers that lack one | Refused |
| --- | --- | --- | --- | --- |
| Each asking peer | 4 | 368; 221; 74; 13 | 5; 23; 39; 57 | 47; 176; 307; 350 |
| One voter for all (chosen) | 4 | 420; 404; 269; 145 | 0; 1; 9; 1 | 0; 15; 142; 274 |

Refusing a new stand-in's answers that have a timeout would have satisfied the checker without answering more, and was not built. The test for a late
start now follows planning; its effect was not measured alone. One stand-in has less capacity than all peers together, and on separate machines it saves only the repeated planning.

## Restarts and the loss of all coordinators

`/ready` waited for the warm-up only at a sole coordinator, so a rolling restart stopped the second one while the first was cold. It now waits at each. The warm-up runs declined queries on the real dispatcher,
which also opens connections and fetches records. Derived queries still send nothing, so a coordinator that gets no query has a cold record path. A stopping coordinator finishes its queries.

Above 64 members nobody stood in, since an overload makes coordinators look silent too. A voter now does once its own probes have failed for 4 s. Granting the role to voters instead was rejected:
it needs the registry, and by the usual target of √n it would make five more coordinators, whose separate caches [cost more than they add](first-engine-runs.md) on one machine. So capacity still grows only with volunteers.

70 peers with snapshots, 30 queries a second, a timeout of 2 s, and one run of each on shared cores. The changes were not measured apart.

| Scenario | `ece584dc` | After |
| --- | --- | --- |
| Both coordinators restart in turn: time to `/ready` | 1.3 and 3.8 s | 9.9 and 6.7 s |
| The same: failed queries, until 20 s later | 193 of 795 | 0 of 1,086 |
| Both are killed: failures in the first and second 5 s | 100%, 100%, until an operator acts | 96%, 1% |

A member that is granted the role later still takes its first queries cold: 37% failed for 5 s.

With 40 peers, snapshots and two mirrors, a restart in turn of all role holders and six other members failed none of 1,215 queries. After a kill of all 40, the start took 38 s, and all 880 queries of the 30 s from the last `/ready` were complete.

## Handing over to a cold coordinator

A query that all coordinators declined was forced on the asker's first choice, which then took every query for 2 s. That was often the coldest one, although a stand-in or a coordinator in its ramp-up was warm.
Those now come first. The stress scenario `lose_coordinators`, with 70 snapshot members at 30 queries a second, one run each:

| Phase | Complete before | After |
| --- | --- | --- |
| The 15 s after a member is granted the role | 87.3% | 100% |
| The 10 s in which the two old coordinators start | 80.2% | 100% |

The last failure after the loss of both coordinators came after 6.7 and 5.4 s. A rolling restart of the voters, relays, coordinators and six other members failed none of 1,444 queries.

`bench --role-fault kill` on 80 snapshot members of `irregular` at 60 queries a second failed none of the 3,667 queries in that minute. Their p99 was 337 ms, against 70 to 153 ms in each 10 s of the next minute, on a cluster that was still warming up.

## Staying under overload

Wide plans belong to one asker, so an asker that uses two coordinators has them searched twice. Four rules spread askers in an overload, when that costs most. They were found by reading, and the change has unit tests only.

| Before | After |
| --- | --- |
| A refusal counted as a delay of 300 ms, and one sufficed to move the asker. | It changes no rank. The query still tries a second coordinator, unless both have refused in the last 5 s. |
| The mean of the reported waits started at 0, so the less used coordinator always looked faster. | The latest report counts, beyond 150 ms. |
| One pause of 200 ms moved an asker. | It takes three late replies or missed deadlines. |
| With two coordinators, an asker was split from 2 queries a second, or 8 in progress. | From 64 a second, or 32 in progress |

The cost is that a coordinator that is only somewhat slow keeps its askers.

## A coordinator that returns cold

In `bench --role-fault kill` at 100 peers, the return of the coordinator was worse than its loss. A minute after its restart the p50 was 160 to 525 ms at 120 queries a second, and killing it again lowered that to 36 to 85 ms.
Its warm-up ends after 20 s, long before the JIT has compiled the query path.

A coordinator whose declined queries have not come back now stays on standby for 60 s more (`RampUp`). An asker that has seen it down or starting goes straight to another one, and sends it a copy, because even a decline is slow in a
new process. It runs the copies on an eighth of its cores. It takes all queries as soon as no other coordinator has room. Askers also connect to their second choice in advance.

One run of `b06e4a07`, before a rebase, with 100 snapshot members at 60 queries a second on five shared cores. No query failed for the coordinator's absence. The old build was not run at this rate.

| Phase | p50, ms | p99 in each 5 or 10 s, ms |
| --- | --- | --- |
| Before the kill | 9 to 10 | 38 to 61 |
| The 15 s after it | 8 to 10 | 35 to 67 |
| The 90 s from the restart | 8 to 16 | 38 to 180 |
| The next 40 s, in which it takes its askers back | 16 to 40 | 118 to 416 |

So the hand-over still shows. The cost is that a network runs for a minute longer without that coordinator, unless the others refuse queries.
