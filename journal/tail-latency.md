# The tail of live execution

## Problem

At 800 live peers and 400 queries a second of the independent workload, the p99 was 400 ms or more, against a target of 250.
A cold start failed most queries for a minute.

## Where the time goes

CPU profiles of an 800-member network at 60 queries a second, with one coordinator, one relay, and 781 members sharing one JVM:

| Process | Largest parts |
| --- | --- |
| Coordinator | Planning 24%, execution 29% (half of it screening), event loop 18%, collector 14%, compiler 7%, the answer 5% |
| Relay | Evaluating on cached lookups 31%, sending 27%, both on its one event loop; collector 10% |
| Ordinary peer | Subqueries 30%, the file check 18%, compiler 8%. A wake-up costs about 350 µs in all. |

In the real network, most spikes come at the same seconds in each run. They follow the edits and the voter's kill and restart.
Some periods of 3 s between them have a p99 of 130 to 250 ms, and the worst has 500 to 700.

## Options

One run each on an otherwise idle machine of 32 threads: 800 peers, seed 37, 45 s after 90 s. All have eight relays and the wider training below.
The run with four relays was lost to other tenants, so the gain of eight relays alone is not known.

| Variant | p50, ms | p99, ms | Coordinators' pauses, s | Relays' pauses, s | Kept |
| --- | --- | --- | --- | --- | --- |
| Eight relays | 83 | 515 | 13.2 | 8.7 | Yes |
| ... and ZGC on coordinators, without the start-up cache | 64 | 366 | Not measured | 7.5 | No: the cold start took 10 to 20 s longer. |
| ... and `SCHED_BATCH` with nice 5 for ordinary peers | 63 | 417 | 9.3 | 6.8 | Only `SCHED_BATCH`: nice [yields to every other program](dispatch.md#process-priority). |
| ... and that, with 8 collector and 6 compiler threads and 2 GB at coordinators, and a young generation of 96 MB at relays | 61 | 304 | 7.8 | 1.9 | Yes. A free ratio replaces the 2 GB, which a smaller `-Xmx` would refuse. |

These were not measured alone:

- One `RequestScreen` for each dispatch converts and hashes the filters' values, in place of three static caches.
- An unchanged SQLite file without a log is confirmed by two `lstat` calls and one `fcntl`. The peers' total CPU time did not fall.
- A later round counts only its uncached subqueries when the relay decides whether it may skip the batch.
- A coordinator fetches 64 summaries at a time, for 16.

## Result

Three alternating runs on the new seed 53, each 60 s after 110 s. The later build also has that day's other changes. The first run of
the earlier build lost five cores to other tenants. No checked row was wrong.

| Build | p50, ms | p99, ms | CPU a query, ms | Over 5% fail after a cold start for | Late responses |
| --- | --- | --- | --- | --- | --- |
| `f38c1958` | 684, 139, 127 | the timeout, 582, 547 | 57, 50, 49 | over 110, 60, 60 s | 53, 36, 44 |
| With these changes | 82, 82, 69 | 475, 450, 373 | 53, 53, 49 | 60, 60, 40 s | 19, 54, 24 |

**The p99 of 250 ms is missed, and the CPU time did not fall:** four more relays cost a core. Their pauses together halved, from 13 s to 6.5.

**Roofline.** Waking 790 peers 25 times a second at 350 µs takes 7 cores, or 17 ms a query, whatever the subqueries do. The contract
needs that look at each database after a query has begun. One interval and one batch, about 50 ms, are then the floor of the wait. The rest of the tail is
the coordinators' 8 to 9 cores of planning, repair and pauses, and the rounds of joins on natural keys, whose p99 is 480 to 1,000 ms.

## Cold start

The machine is saturated. In the first 30 s the ordinary peers take 18 cores against 8 later, the relays 5 and the coordinators 8.
The late responses that were sampled all began in the first 35 s, most of them at askers that are also relays or coordinators.

The wrong guess was that a wider training run would move the peers' compilation to their start. Commit 150163b4 trains on joins, ranges, patterns and
commits. It doubled a peer's compile time at its start, from 1.2 to 2.3 s, and added 6 MB. `cluster up` took about 110 s for 85 on another seed, and the peers still took
16 cores in the first 30 s. Over 5% failed for 30 to 40 s, perhaps because the coordinators had longer to warm up. It was reverted.

## Heaps over 30 minutes

`f38c1958`, 100 peers of the hard profile, seed 61, 20 queries a second with churn, and `-Xmx1500m` at coordinators. Live heap in MiB after a full collection:

| Role | Start | 5 min | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ordinary, largest of six | 9.2 | 9.7 | 9.8 | 9.0 | 9.7 | 9.8 | 9.9 |
| Relay, the larger | 9 | 23 | 24 | 24 | 24 | 25 | 25 |
| Voter, the largest | 19 | 33 | 38 | 40 | 41 | 42 | 42 |
| Coordinator, the larger | 60 | 374 | 415 | 420 | 428 | 433 | 438 |

A coordinator still gains 0.5 to 1 MiB a minute. We infer that these are memos, which are bounded by a third of the heap; the run did not reach that bound.
An ordinary peer's PSS was 73 MiB, above the target of 64.

## Weak members and links

24 peers of the simple profile, one on PostgreSQL with 200 MB and one on MariaDB; 400 queries a second; about 7,500 queries from 5 s after each fault.
The build lacks the eight relays and the JVM options. Other work kept 24 cores at a load of 45 to 80, and **both runs without a fault failed too**, so a miss below
proves little. A second series, at loads of 100 to 155, failed throughout.

| Fault | Refused | p50; p99 in ms | Target of 0 and 500 ms |
| --- | --- | --- | --- |
| None | 0; 12% | 68; the timeout, and 104; the timeout | |
| Locked tables | 0 | 100; 366 | Met |
| The server 1.8 ms further away | 0 | 50; 168 | Met |
| Answers of 50,000 rows, one after another | 0 | 85; 425 | Met. Each took 12 to 15 s. |
| No index | 14% | 293; the timeout | Missed |
| An en-US index | 3% | 212; the timeout | Missed |
| Three members paused for 2 s in every 4 | 0 | 74; 1,504 | Missed |
| One of two relays replies 300 ms late | 0 | 314; 609 | Missed |

No design was tried for the misses. The slow relay was apparently not avoided: the rule compares it with the median of all relays, and there were two. A resent summary
and a one-way partition were not run.

| Statements a second at a member without a matching row or a commit | PostgreSQL | MariaDB |
| --- | --- | --- |
| No queries | 1.1 | 1.3 to 1.7 |
| 400 absent names a second, on a new cluster | 33 | 32 |
| The same after 80 s of the mix, in two runs | 205, 203 | 33, 31 |

The last row misses the target of 50 on PostgreSQL. The column probably had no filter, through the limit of 12 filters or that on build time; this was not confirmed.

100 members, each with its own PostgreSQL or MariaDB server and a commit a minute, failed at every rate from 30 a second. The machine's load was 140 to 270, so
that run is void.
