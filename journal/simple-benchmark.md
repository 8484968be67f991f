# Runs on the first generator

These were the published figures at `147c370`, the last commit with that generator. Its networks were [simpler](hard-generator.md) than
real ones, so none of them describes today's benchmark. Commands and defaults are those of their commits.

The main job was the [benchmark](../docs/benchmark.md): 800 peer processes with 10 MB each, 3,200 mappings, mutual TLS, default
settings, 400 queries a second, restarts, pauses and a mapping edit every 30 s. Every answer is checked, and no run on
this page had a wrong one. All machines are AMD EPYC virtual machines with JDK 25, and their speed varies with their
hosts' load. No network seed on this page had been used for tuning before its runs.

## One machine

32 hardware threads and 128 GB, shared by the peers and the load generator. `cluster up` starts 8 relays and 8 coordinators.
This is the benchmark of `bench/run 800 22` at commit `1341799`, in one run of 10 minutes with 6 outages and 20 edits:

| Kind | Share | p50 | p99 |
| --- | --- | --- | --- |
| By person | 55% | 42 ms | 74 ms |
| Person and dates | 15% | 43 ms | 74 ms |
| Name prefix | 10% | 43 ms | 77 ms |
| Join across peers | 10% | 48 ms | 86 ms |
| Never-seen shape | 10% | 52 ms | 90 ms |
| **All 240,882 queries** | | **44 ms** | **79 ms** |

No measured query was refused, and every partial answer fell in an outage. The longest wait was 693 ms. The same run with seed 21
on another such machine, at commit `e7f7171`, had a p50 of 37 ms and a p99 of 60 ms.

| Role | Peers | CPU a query | Mean PSS |
| --- | --- | --- | --- |
| Ordinary | 779 | 18.7 ms | 51 MiB |
| Coordinator | 8 | 7.5 ms | 1,953 MiB |
| Relay | 8 | 5.3 ms | 372 MiB |
| Voter | 5 | 0.5 ms | 236 MiB |
| All | 800 | 32.0 ms | 74 MiB |

The first three of these single runs followed on the same, warm cluster. The last is from commit `c06b167` with seed 15, whose
main run had a p99 of 78 ms and 33 ms of CPU.

| Variant | Duration | p50 | p99 | CPU a query |
| --- | --- | --- | --- | --- |
| `--hot-share 0.5`: half of all queries at the largest hub, for one person | 60 s | 37 ms | 56 ms | 25 ms |
| `--role-fault kill`: a hub, a relay and the registry leader | 60 s | 38 ms | 88 ms | 31 ms |
| `--role-fault pause`: the same, silent | 60 s | 84 ms | 342 ms | 31 ms |
| `--writes 13`: every database is in WAL mode, and gets a commit a minute | 90 s | 46 ms | 73 ms | 39 ms |

In the run with pauses the median stayed high for the whole minute, for an unknown reason. Two more such runs, on a new cluster after 90 s of load, had a
p50 of 56 and 51 ms and a p99 of 547 and 158 ms.

While an SQLite file is unchanged, relays [predict most results](../docs/architecture.md#snapshot-and-live-members). A query took 0.09 SQL
executions a peer, and 0.22 with writes. Nothing is predicted for a database server.

`cluster up` took 79 and 91 s, with existing start-up caches. A killed peer was ready again after 0.7 to 1.0 s. **A network
that starts cold under the full load refuses most queries for 10 s,** and some for 20 s, while its JVMs compile and its plan
caches fill. Some responses then come seconds after their deadline. That falls within the benchmark's warm-up.

Value functions in a tenth of the mappings (`FUNCTION_SHARE=0.1`) raised the p99 by 7% and the CPU time by 13%. That is one
run of 180 s against one of 600 s, at commit `d16a01e` with seed 5; a shorter run includes a larger share of compilation.

## 200 machines with 2 GB each

Commit `abb3a73` and network seed 9, with one peer and a 2 GB SQLite file on each of 200 machines of one core and 4 GiB, and a
separate client over HTTPS. `cluster init` chooses 14 relays and 20 coordinators. The files had just been written, so the
page caches were not cold. The first two runs had an outage every 90 s, which is the rate of 800 peers. The network and the outages are
as on [800 machines](#800-machines). Each row is one run.

| Load | Duration | p50 | p99 | CPU a query | Failed |
| --- | --- | --- | --- | --- | --- |
| 400/s | 600 s | 62 ms | 208 ms | 25 ms | 0 |
| 400/s, `--hot-share 0.5` | 290 s | 53 ms | 168 ms | 18 ms | 0 |
| 800/s, without outages or edits | 20 s | 60 ms | 150 ms | 17 ms | 0 |
| 1,200/s, the same | 20 s | 85 ms | 349 ms | 14 ms | 0 |
| 1,600/s, the same | 20 s | 111 ms | 723 ms | 12 ms | 0.01% |
| 2,000/s, the same | 20 s | 176 ms | The timeout | 12 ms | 4.5% |

Early in the first run the median machine was 21% busy, and the busiest, a coordinator, 99%. In the second they were 14% and 55%.

## Role faults on one-core machines

Commit `e7f7171` and network seed 12, with 200 peers at 400/s over HTTPS. The 5 voters, 14 relays, 20 coordinators and the
largest hub each had a one-core machine, and the other 160 peers shared two machines of 5 cores. The hub, one relay and the registry
leader failed together. These had 2 GB databases, as had all voters, and the others 10 MB. Each run is the minute from 1 s before the
fault, cut from `--samples`; all were on one cluster, and none had a failed query.

| Fault | Declared outage | p50 | p99 | Longest wait |
| --- | --- | --- | --- | --- |
| Kill, and restart after 15 s; three runs | 22 s | 56 to 60 ms | 259, 343 and 552 ms | 1,291 ms |
| Pause for 15 s; one run | 15 s | 54 ms | 186 ms | 669 ms |

A killed peer was ready 4.5 to 8 s after its restart began. Its database was unchanged, as its [saved filters](../docs/databases.md#caches) require. After an upgrade, or a commit
while it was down, a large peer on a slow core can still delay all queries by about 2 s, and some can get 429.

With a one-core machine and 2 GB for each of the 200 peers, two pauses had a p99 of 537 and 204 ms (commit `fa11e08`, seed 10).
Kills missed 1 s there, and were not repeated at that size after [their fixes](real-machines.md#a-cold-peer-on-a-slow-core).

## 800 machines

Commit `2ec4bab` and network seed 7, with one peer and 10 MB on each of 800 machines of one core and 4 GiB, and a separate
client over HTTPS. `cluster init` chooses 28 relays and 80 coordinators. The least round trip is 2 ms, through tunnels
that use each machine's own core, and the processors' speeds differ by up to a factor of 2. Timed signals on the machines
cause the benchmark's outages, which `--outage` declares: 15 s for a pause, and 22 s for a kill with its restart. Each
row is one run.

| Load | Duration | p50 | p99 | CPU a query |
| --- | --- | --- | --- | --- |
| 400/s | 600 s | 88 ms | 280 ms | 45 ms |
| 400/s, two sites with a 50 ms round trip; the client and all roles at one | 60 s | 210 ms | 371 ms | 41 ms |
| 400/s, `--hot-share 0.5` | 45 s | 73 ms | 1,076 ms | 34 ms |
| 800/s, the highest rate tried | 25 s | 113 ms | 380 ms | 30 ms |

One of the 302,969 measured queries was refused, and every partial answer fell in an outage. In the third run a
coordinator was paused after 41 s; until then the p99 of each 10 s was 132 to 178 ms. When a hub, a relay and the registry
leader were paused together, the p99 was 1,063 ms in the 10 s with the start of the pause, and 139 to 307 ms in each 10 s
of the next minute.

Midway through the first run the median machine was 7% busy, and the busiest, a relay, 82%, tunnels included. A killed
peer was ready 2 to 9 s after its restart began.

## The planner

One thread, 800 peers, network seed 2, a warm JVM on a machine with other work, one run:

```sh
mvn test-compile && bin/peerquery --version
java -Xmx2g -cp 'target/test-classes:target/lib/*' org.peerquery.rewrite.PlannerBenchmark 2 800 0
```

| Plan | Median | 90th percentile |
| --- | --- | --- |
| A never-seen shape in the benchmark's mix, mostly projected from the asker's wide plan | 8 ms | 12 ms |
| A never-seen shape that needs a search, with nothing memoized | 70 ms | 118 ms |
| A known shape at another asking peer | 8 ms | 16 ms |
| A repair after one edit | 3.9 ms | 5.7 ms |

The figures are from commit `0d1ac0e`. A search makes about 5,700 rewritings and prunes 70% of them.

## Load and peer count

Commit `39db8eb` on 32 reserved threads. Each point is one run of 15 s, which is too short to include an outage.
[`plots/`](plots) has the data.

![The p50 and the p99 against the rate, at 800 peers](plots/latency-by-load.svg)

At 1,200 queries a second 3% failed, and at the other rates none. The rates ran in ascending order on one cluster, and the
host was busy at times. After 15 minutes of load, a cluster at commit `c06b167` held 1,600 a second for 10 s with a p99 of 106 ms,
in a run that did not check rows.

![CPU per query by role against the peer count, at 400 queries a second](plots/cpu-by-peer-count.svg)

From 100 to 1,000 peers, a query's CPU time grows from 13 to 42 ms, and the p99 from 42 to 94 ms.

```sh
RATE='100 200 400 600 800 1000 1200 1500' JIT_WARM_UP=55 WARM_UP=5 DURATION=15 bench/sweep 800 5
JIT_WARM_UP=35 WARM_UP=10 DURATION=15 bench/sweep '100 200 400 1000' 5 --seed 1
```

## Against the baseline

The tag `baseline` finishes no run at 800 peers, so this is `bench/run 100 5 --warm-up 30 --duration 15`, in three
alternating runs on 32 reserved threads.

| Version | p50 | p99 | CPU a query |
| --- | --- | --- | --- |
| `baseline` | 37 to 39 ms | 110, 102 and 108 ms | 29 to 33 ms |
| `39db8eb` | 29 to 30 ms | 44, 42 and 43 ms | 14 to 15 ms |

## Against postgres_fdw

`WARM_UP=5 DURATION=25 bench/compare-fdw 100 5` with the peers of commit `d0bee05`: the by-person query over the same 100
members, with PostgreSQL 15, in three alternating runs on 32 reserved threads, after 120 s of warm-up.

| Load | System | p50 | p99 | CPU a query |
| --- | --- | --- | --- | --- |
| 50/s | peerquery | 6 to 7 ms | 21, 19 and 18 ms | 22, 19 and 19 ms |
| 50/s | postgres_fdw | 69 to 72 ms | 97, 99 and 87 ms | 68, 67 and 65 ms |
| 400/s | peerquery | 24 to 25 ms | 33, 33 and 38 ms | 5.8, 5.4 and 5.5 ms |
| 400/s | postgres_fdw | 88 and 96 ms | 215 and 256 ms | 63 and 60 ms |

In its second run at 400 a second, postgres_fdw fell behind and refused 21% of the queries; the table omits that run. By
the medians, postgres_fdw has 7 times the p99 and 11 times the CPU time at 400 a second, and 5.1 and 3.5 times at 50.

The databases do not change, so the relays [predict](../docs/architecture.md#snapshot-and-live-members) the results for repeated persons. A new
cluster costs more while its JVMs compile and those caches fill: 6.9 to 7.1 ms a query after 60 s, in three runs.

## Dispatch routes

`cluster up --dispatch ROUTE` with network seed 4 and no churn, in single runs of 20 to 25 s on 32 reserved threads. The
commits are `173af34` at 200 peers and `5a15322` at 800. The busiest peer was always a coordinator.

| Peers, load | Route | p99 | CPU a query | Busiest peer | Its connections |
| --- | --- | --- | --- | --- | --- |
| 200, 100/s | `relay` | 68 ms | 32 ms | 0.12 cores | 43 |
| 200, 100/s | `direct` | 41 ms | 67 ms | 0.28 cores | 237 |
| 800, 400/s | `relay` | 92 ms | 33 ms | 0.72 cores | 135 |
| 800, 400/s | `direct` | 2,452 ms; 0.8% failed | 68 ms | 1.36 cores | 1,150 |

## Features

`bench/time-features` prints these milliseconds: the median and the range of 5 runs. The peers and the client shared a
32-thread machine that ran no other benchmark, at commit `1341799`.
HTTP includes the start of curl, and a command that of its JVM. The console's time runs from a click in Chromium to the
result; for JSON and CSV it adds the download. The large queries read a table of 1,000,000 rows, imported from 73 MB. Of
the 800 peers, two run. The last two rows do the same work in the SQLite shell, without type inference or a network.

| Feature | HTTP | Command line | Console |
| --- | --- | --- | --- |
| query, 50 rows, json | 27 (26-29) | 441 (409-483) | 57 (47-61) |
| query, 50 rows, csv | | 412 (344-451) | 55 (48-61) |
| query, 50 rows, table | | 459 (418-524) | 44 (36-46) |
| query, 100,000 rows, json | 635 (556-684) | 1,126 (1,052-1,257) | 1,026 (987-1,507) |
| query, 100,000 rows, csv | | 1,389 (1,164-1,434) | 1,379 (1,353-1,493) |
| query, 100,000 rows, table | | 1,586 (1,372-1,692) | 935 (904-1,317) |
| explain, 8 peers | 32 (28-39) | 755 (677-837) | |
| explain, 800 peers | 84 (81-95) | 748 (692-830) | |
| mapping draft, 50 rows | 28 (28-29) | 422 (366-471) | 29 (16-32) |
| mapping draft, 800 peers | 34 (33-36) | 525 (394-604) | 42 (33-44) |
| mapping check, 50 rows | 35 (32-48) | 445 (394-496) | 31 (29-35) |
| mapping check, 1,000,000 rows | 79 (77-89) | 517 (479-570) | 84 (79-88) |
| mapping check, 800 peers | 129 (106-142) | 677 (636-825) | 142 (118-213) |
| mapping put, 50 rows | 27 (25-31) | 477 (450-537) | 27 (20-45) |
| mapping put, 800 peers | 85 (81-111) | 673 (635-800) | 91 (80-112) |
| network check, 8 peers | 45 (41-47) | 698 (612-744) | |
| network check, 800 peers | 1,521 (877-1,669) | 1,826 (1,437-2,199) | |
| peer import, 50 rows | | 610 (584-646) | |
| peer import, 1,000,000 rows | | 8,140 (7,923-9,004) | |
| peer init, 50 rows | | 535 (477-548) | |
| peer init, 1,000,000 rows | | 547 (422-566) | |
| reference, 50 of 50 rows | | 616 (595-673) | |
| reference, 100,000 of 1,000,000 rows | | 5,617 (4,578-6,338) | |
| sqlite3 import, 1,000,000 rows | | 4,998 (4,481-5,706) | |
| sqlite3 query, 100,000 rows, json | | 107 (105-118) | |

[Databases](../docs/databases.md#indexes) has the cost of a lookup by the size of the database.

## CPU time by database size

In a network of 200 peers at 400 queries/s of the [benchmark's mix](../docs/benchmark.md), five ordinary peers with 2 GB each
used 1.3 to 3.7% of a core, and five with 10 MB used 1.2 to 4.6%. That is one run of 20 s without churn, on 6 cores of
a shared AMD EPYC virtual machine, with the files in the page cache.

## Not measured

The benchmark with database servers, with 2 GB databases at more than 200 peers, or with writes to such databases.
