# A fair comparison with postgres_fdw

## Problem

The targets are a tenth of the CPU time and a third of the p99 of postgres_fdw, over the same 100 members. The ratios
depend on the warm-up, the pool and the rate.

## The warm-up

A first trial at 20 members and 30 queries/s, with 5 s of warm-up, gave postgres_fdw 12 ms of CPU per query, and
peerquery 91 ms in the first round and 62 ms in the second. The figure was still falling, and the likely cause is JIT
compilation in 20 new JVMs. The script now warms the cluster at 400 queries/s first, so it compares steady states
only. A peer that has just started does pay this cost.

## The pool

The first comparison had a fixed pool of 16 connections. PostgreSQL 15 on 32 reserved threads, one run of 10 s each:

| Rate | Pool | p50 | p99 | CPU per query |
| --- | --- | --- | --- | --- |
| 50/s | 2 | 4,023 ms | 10% refused | 60 ms |
| 50/s | 8 | 74 ms | 88 ms | 68 ms |
| 50/s | 16 | 82 ms | 98 ms | 70 ms |
| 200/s | 16 | 2,172 ms | 3,486 ms | 83 ms |
| 200/s | 32 | 107 ms | 135 ms | 85 ms |
| 300/s | 32 | 92 ms | 191 ms | 72 ms |
| 400/s | 32 | 78 ms | 135 ms | 61 ms |
| 400/s | 64 | 119 ms | 312 ms | 55 ms |

A pool that is too small or too large would flatter peerquery. It is now 4 + 0.09 × the rate: 8 at 50/s and 40 at 400/s.

## The rate

A relay wakes each peer once an interval, so peerquery's CPU per query falls as the rate rises. That of postgres_fdw
hardly does. Single runs of peerquery for 10 to 12 s, as p99 and CPU per query:

| Commit | 50/s | 400/s |
| --- | --- | --- |
| 89509af: a minimum interval of 12 ms | 26 ms, 43 ms | 42 ms, 17.6 ms |
| 173af34: predicted results, and 30 ms | 63 ms, 23 ms | 62 ms, 8.9 ms |

The interval trades one target against the other. [simple-benchmark.md](simple-benchmark.md#against-postgres_fdw) has
the current figures.

At commit 39db8eb the p99 target held at 400/s, with 35 ms against 173. The CPU target was missed, with 8.4 ms against 61.
At 50/s both were missed: 31 ms against 86, and 24 ms against 66.

## Roofline

Every peer must look at its database after a query has begun. A C program did only that: 100 processes, each woken
every 25 ms over loopback TCP without TLS, with the three system calls of a check. In three runs on 8 cores of a busy
machine, a check took 53 to 63 µs at the peer and 24 to 27 µs at the sender. So a round trip costs at least about 80 µs
there, and peerquery's costs about twice that. The rows below are calculated for 100 members.

| Load and batching | Checks a query | Other round trips | Floor at 80 µs | Checks alone at 160 µs | Target |
| --- | --- | --- | --- | --- | --- |
| 400/s, a batch every 25 ms | 10 | 5 | 1.2 ms | 1.6 ms | 6 ms; goal 2 ms |
| 50/s, no waiting | 100 | 7 | 8.6 ms | 16 ms | 6.7 ms |
| 50/s, each batch held for the 25 ms that the p99 target allows | 44 | 7 | 4.1 ms | 7.0 ms | 6.7 ms |

The floor has no TLS, SQL, planning or JSON. Planning, merging and JSON take 0.9 to 1.3 ms, and SQL up to 2 ms. The goal
of 2 ms and the CPU target at 50/s are therefore at about the floor of a C program without TLS, and below that of a JVM.

## Profile

Commit 8b7bd1f, network seed 2, by person at 400/s, on 8 cores of a machine that other work loaded. The figures are
each thread's time in `/proc/PID/task/*/schedstat` over 12 s, after 76 s of load on a new cluster, in ms a query.

| Threads | 8 relays, 8 coordinators (one run) | 2 and 2 (three runs) |
| --- | --- | --- |
| Ordinary peers' event loops | 3.0 | 3.0 to 3.3 |
| Relays' event loops | 1.6 | 0.6 to 0.8 |
| Coordinators' event loops | 1.4 | 0.5 to 0.7 |
| Coordinators' query threads | 1.2 | 0.8 to 1.1 |
| Voters' event loops | 0.5 | 0.4 to 0.6 |
| JIT compilers | 1.7 | 0.8 |
| Garbage collectors and timers | 0.2 | 0.1 |
| All | 9.6 | 6.2 to 7.4 |

The other work changed the total of one unchanged cluster from 8.9 to 6.3 ms. Counts of wake-ups and of SQL executions are
stable, so the next section uses them where it can.

By async-profiler, an ordinary peer spends 38% on evaluating subqueries and about 13% on HTTP and forwarding, and most of
the rest on receiving and answering messages. A coordinator spends 22% on parsing and splitting the query, and 5% on JSON.
The cached coverage list is under 2%. Both profiles are flat: no Java method reaches 1%, and the kernel has 24%.

## Each change alone

| Change | Gain | Cost |
| --- | --- | --- |
| One relay and one coordinator for 50 members on a shared host: 2 of each instead of 8 | About 2.5 ms a query (the table above) | On 8 cores the p99 was 43 to 50 ms instead of 41. The highest rate was not measured. |
| 128 MiB of results at a relay instead of 32 | With 2 relays, 0.16 SQL executions a peer and query instead of 0.32, after 260 s. None in the first 90 s. The gain in CPU was below the noise. | 43 MiB of PSS a relay. The longest pauses of a relay in a saturated cold start were 119 and 339 ms instead of 50 and 91 (one run); later ones stayed below 18 ms. |
| `ConfirmationBatcher`: the queries of 20 ms share a majority read | The voters wake 1.4 times a query instead of 3.4, and the coordinators' event loops 3.8 times instead of 4.9. About 0.3 ms. | A query that ends before its batch has started waits for one round trip to the voters. |
| A flush for one query takes half a token | At 50/s, a p50 of 9 ms instead of 21, and a p99 of 28 ms instead of 36 to 41 | Peers wake 100 times a query instead of 70, for about 2 ms. Simulated: 60 flushes a second instead of 40 at 100/s, and no change from 200/s. |

Two thirds of a token was tried first, and left a p99 of 34 ms on 8 cores and 23 to 31 ms on 32. The last change gives up
CPU time at 50/s, where that target is out of reach, to meet the p99 target.

Two guesses were wrong:

- **That only compilation made the figure fall from run to run.** The result caches also fill for minutes. The network has
  30,000 persons, whose results take about 250 MB by calculation. Eight relays held that, and two small caches did not.
- **That askers send a peer equivalent subqueries with different bytes,** which would miss the cache. At nine sampled
  peers, 83% to over 99% of the by-person queries used one encoding.

## Not kept

| Design | Result |
| --- | --- |
| A minimum interval of 40 ms | 8.4 wake-ups of ordinary peers a query instead of 11.4, and about 0.6 ms less. The p99 was 100 ms instead of 54 (one run each). |
| Voters without C2 | 0.47 ms instead of 0.70 (one run). The compilers' share falls with time, and voters also compile each mapping change, which was not measured. |
| Coordinators without C2 | 2.5 ms instead of 2.3 (one run) |
| A young generation of 1 MB at ordinary peers | 3.8 ms instead of 4.0, within the noise |
| Caching the split of a query across parameters | Not built. It could save 0.35 ms, but a parameter's value can change the split. |
| Peers push changes, or hold a read lock as a lease | Not built. Only this removes the checks. A late notification would hide a commit, a lock would block the member's writers, and a dead peer would count as covered. |
| A relay inspects the files of the peers on its host | Not built. Real members do not share a host. |

## Together

`bench/run 100 5 --kind by_person --restarts-per-hour 0 --edit-interval 0 --warm-up 60 --duration 15`, in three
alternating runs on 32 reserved threads, each on a new cluster. The later commit also has unrelated changes.

| Commit | p50 | p99 | CPU a query |
| --- | --- | --- | --- |
| 8b7bd1f | 28 to 29 ms | 37, 36 and 37 ms | 9.9, 10.0 and 10.5 ms |
| baf6aa5 | 24 to 25 ms | 35, 34 and 34 ms | 6.9, 7.1 and 7.0 ms |

After the longer warm-up of `bench/compare-fdw` the figure is 5.5 ms, so the CPU target holds at 400/s on a warm
cluster, by a margin of 10%, and not after 60 s. The p99 target holds at both rates. The CPU target at 50/s is missed.

At 800 peers the role counts are unchanged. One run each of `bench/run 800 5 --duration 100 --seed 11` gave a p99 of 81 ms
and 30.5 ms of CPU before, and 71 ms and 29.9 ms after. Ordinary peers took 17 ms in both: no change made a wake-up cheaper.
