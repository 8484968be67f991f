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

## On reserved cores

`bench/weak-members.js` on 12 threads that nothing else was assigned to. The other 20 were busy. Seed 3 was used for tuning, and seed 7 for
[the table](#runs-at-597893b4). These are single runs, not alternating ones.

**The network failed without a fault.** The mix had gained word searches, and a server sent its whole table for each `MATCH`.
The breaker of the healthy 200 MB member was open, and 96% of the answers were partial.

| Change, in order | Observed on seed 3 |
| --- | --- |
| Word dictionaries on servers, by the token's state id; no 1% limit on filter builds; lookups with the recent columns; a summary from the first batch after a commit | PostgreSQL got about 20 subqueries a second, for 426. MariaDB still made 64% of the answers partial. Not measured separately. |
| A `MATCH` counts as an index path, so a page no longer samples its sort column first | All complete; p50 50 ms, p99 138 ms |
| Half the silence limit after two outages | Flapping: p99 516 ms. The second pause still cost 1.5 s. |
| No allowance for a new connection after one outage | 268 ms |
| A slow relay's own subqueries take another relay and its lookup cache | p99 454 ms, for 606 |
| The limit on bulk queries needs 8 consecutive large, overloaded answers | It had refused 37 lookups in one series because of the weak member. None was refused in a later measurement at 24 peers. |
| `GROUP BY` in the server where it is exact; a cancel request only after 20 ms | Not measured alone |

**Statements at an idle member** were 226 a second before, and 31 to 33 after. The member had built no filter in its first half minute under load. Two rules
charged wall time a hundredfold: the limit on builds, and the interval of the schema's hash, for which each summary waited. Both changed together. The limit of 12 filters was not reached.

**A wrong guess:** that the median of two relays hides the slow one. The rule takes the lower median. The p99 came from joins that need that member's rows in a second round.

**Seed 7 showed a livelock,** so it is no longer an untouched seed. Its weak member has 867,000 names. An open breaker ends each subquery within a second, which
cancelled the dictionary's read; it began 370 times in one series, and about 75% of the answers were partial in most phases. The read now outlasts its task by up to 5 s.

### Remaining misses

- **A commit at the large member.** It drops the filters, the dictionary and the relay's lookups together, so the member gets all 400 subqueries a second while it rebuilds them. The server alone
  needs 0.35 s for one column, and every word search waits. A commit every 8 s gave a p99 of 338 ms on seed 3 and 1,139 ms on seed 7. The other figures above
  500 ms probably have this cause too, but the times of the random commits were not recorded. One more run without a fault had 570 ms. A server-wide token names no rows, so nothing can be updated in place.
- **A late member** costs 300 ms for each round that needs it. Accepting predictions in early rounds and confirming them at the end would save the first
  wait. It was not built, because the rows of a peer that then fails its check would have to be withdrawn.
- **100 members on servers,** each with its own process and a commit a minute, before the livelock's fix:

| Queries a second, in this order | p50; p99 in ms; failures | With the filter builder's connection kept, and only its scan timed |
| --- | --- | --- |
| 25, on cold JVMs | 237; 2,000; 8% | 86; 432; 0 |
| 50 | 104; 513; 0 | 147; 2,000; 2% |
| 75 | 280; 2,000; 13% | Not finished |
| 100 | 750; 2,000; 12% | Not run |

The variant saved no CPU time, and was dropped. At 50 a second the ordinary peers took 3.9 cores, MariaDB 1.6, PostgreSQL 0.9 and the other roles 1.3. Half of the peers'
time was on the thread for quick subqueries, and a third to a half of that in the speculative passes of batching. The young generation of 4 MB took a tenth.

**Roofline, estimated.** 3,000 checks a second cost about 0.9 ms each at a peer and its server, or 2.7 cores; MariaDB's token alone takes 0.4 ms. At 400 queries a second, a tenth of the
members asked at 2 ms each are 8 more cores, before any coordinator. That target needs more than 12 threads. The next step would be batched lookups in `TreeJoin`, in place of the speculative passes.

## Runs at 597893b4

`bench/weak-members.js` starts 24 peers of the simple [profile](../docs/benchmark.md#the-network), with two coordinators and two relays. The *weak member* has 200 MB
on PostgreSQL, another has 10 MB on MariaDB, and the rest use SQLite. Each commits once a minute on average. The script sends the benchmark's mix with a timeout of 2 s,
checks every answer, and causes one fault at a time. It needs Node.js, `sqlite3`, `ss`, PostgreSQL and MariaDB.

```sh
bench/weak-members.js --seed 7 --warm-up 50 --duration 15                # all faults
bench/weak-members.js --seed 7 --duration 15 none flapping               # some, after 80 s of warm-up
bench/weak-members.js --seed 7 --peers 100 --servers 100 --size 1MB --weak-size 1MB --rates 25,50,75,100 --warm-up 30 --duration 30 none
```

The figures are for 400 queries a second, during 15 s from 5 s after the fault began, on 12 threads of a shared 32-thread virtual machine. No query was refused and
no answer was wrong. A *failure* is a partial answer that names a member without a fault, and counts as 2,000 ms. A second figure is from a run with 80 s of warm-up and compression.

| Fault | p50, ms | p99, ms | Failures |
| --- | --- | --- | --- |
| None | 695; 45 | 2,000; 118 | 26%; 0 |
| The weak member's table of names is locked | 53 | 199 | 0 |
| Its names have no index | 178 | 286 | 0 |
| Their index has the en-US collation | 171 | 255 | 0 |
| Its server is at least 1.8 ms further away | 50 | 156 | 0 |
| It has 10 Mbit/s, and commits and reconnects every 8 s | 105 | 1,139 | 0 |
| Three members are paused for 2 s in every 4 | 56; 53 | 965; 257 | 1 query; 0 |
| A query for 50,000 rows runs | 50 | 210 | 0 |
| All that one relay sends to six members is lost | 43 | 82 | 0 |
| A member replies 300 ms late | 320 | 345 | 0 |
| A relay replies 300 ms late | 326 | 391 | 0 |
| A coordinator replies 300 ms late | 331; 325 | 2,000; 357 | 12%; 0 |

- A late relay or coordinator is also a member, whose own rows every query waits for.
- After a commit, a large member on a server reads its searched columns again. At this rate its circuit breaker can open meanwhile. Such a member should publish [snapshots](../docs/snapshots.md).
- With 400 searches a second for absent names and no commit, PostgreSQL gets 33 statements a second, and MariaDB 31.
- A coordinator sends 7.6 kB for the mean answer, or 2.5 kB with the compression that applies between hosts.

With 100 members, each on its own PostgreSQL or MariaDB server, those 12 threads hold 50 queries a second, with a p50 of 104 ms and a p99 of 513 ms. At 75 they are saturated, and 13% fail.
