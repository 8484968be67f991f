# Weak members

## Problem

A member whose database is locked or lacks an index still answers pings, so every query waited for it until its deadline.
Admission control took that for congestion. At 400 queries a second, one such PostgreSQL member among 23 healthy peers made the
network refuse 97% of all queries without an index, and 66% with a locked table.

## Design

- **A circuit breaker at the member.** It sees all coordinators' subqueries, and needs no change to their cached target lists.
- **It shortens subqueries instead of refusing them.** Refusing would let one asker's heavy queries shut out everyone's cheap ones,
  and would delay recovery until a probe. The price is a wait of 150 ms in each query, and some load on the weak database.
- **Queries that wait for stragglers hold no permit**, which covers the seconds until the breaker opens; see [admission](admission.md#one-controller).

## Measurements

24 peers, one on PostgreSQL with 200 MB; 60 lookups by person a second, timeout 2 s. Other work kept the 32 cores at a load average
of 55 to 85. Figures are for 550 queries, from 5 s after the fault began. Without a fault the p99 was 103 to 409 ms.

| Build | Locked: refused; p50; p99 | No index: refused; p50; p99 |
| --- | --- | --- |
| Before | 0; 1,510; 1,574 ms | 0; 1,502; 1,534 ms |
| Before | 0; 1,509; 1,550 ms | 23%; 1,527; 2,000 ms |
| Opens at a fifth of the subqueries | 0; 178; 1,492 ms | 0; 177; 256 ms |
| Opens at half | 0; 211; 1,518 ms | 0; 182; 1,525 ms |
| Any failed probe keeps it open | 0; 182; 246 ms | 0; 188; 1,518 ms |
| A relapse lengthens the period | Not run | 0; 204; 372 ms |

## What went wrong

- **A threshold of a fifth opened it on healthy members** of a starved machine, and the subqueries that it cut then opened it
  again. The history check had 1,518 unreached peers without a cause, against 180 before; another cluster was starting on the machine. It now needs half,
  forgets its counts when it closes, and first opens for only 1.5 s.
- **It closed every 6 s on a locked table.** The first guess, that subqueries complete long after their deadline, and the second, that the
  full queue refuses the probes, each changed nothing. Counting every failed probe, however quick, ended it. Under the lighter load, probes
  probably fail on the lock timeout within 500 ms.
- **Without an index the probes succeed** although the full load does not, so it closed and relapsed. Each relapse now lengthens the period.

## Healthy peers that timed out

The guess was that each round of a join waits for a stalled peer. It does not: a peer that timed out is skipped in later
rounds. In the recorded histories, most such queries had begun while the machine was starved or the voters were away. Four changes, not
measured alone:

- A query that gets its version with less than a fifth of its timeout, at most 400 ms, is refused.
- A round in the last 400 ms keeps no reserve for later rounds.
- One peer's late pong raised the silence limit of all by up to 3 s. That now takes two peers.
- The subqueries of a relay that sends nothing take a second route too.

They showed no gain. In 90 s of the `faults` phase, unreached peers without a cause were 180 before, and 85 and 232 after, in 14 and
30 queries. Most were joins that began in the 3 s in which five voters' JVMs started on the busy machine and the waiting queries ran again
at once. How much of that remains on an idle machine is not known.

## With change tokens and batched probes

24 peers, one on PostgreSQL with 500 MB behind a proxy; the benchmark's mix at 400 queries a second, timeout 2 s. One run each, in this
order on one cluster, at load averages of 48 to 84. Figures are for about 7,500 queries, from 5 s after the fault began.

| Fault | Refused | Complete | p50; p99 in ms | Breaker |
| --- | --- | --- | --- | --- |
| None | 0 | All | 64; 413 | Closed |
| A locked table | 0 | 92% | 53; 218 | Open |
| No index | 0 | 0% | 178; 240 | Open |
| An en-US index | 0 | 4% | 210; 359 | Open |
| The server 1.8 ms further away | 0 | 36% | 172; 1,510 | Open |

A lock is no commit, so the summary and the cached results still answer most queries. `status` named the right cause first in each run. In the last,
five answers listed all 24 peers as `timeout`, for an unknown reason. At load averages above 100, earlier runs had refusals with and without a fault.

**Two cases miss a p99 of 500 ms:** the distant server, and the en-US index at 60 queries a second (1,510 ms), where too few subqueries
stall to open the breaker. For that range a queue of slow subqueries now refuses new ones once one has waited there until its deadline. Its own gain was not
measured, and it does not help a subquery that starts in time and then scans for a second.
