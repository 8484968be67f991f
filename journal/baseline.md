# The baseline

The tag `baseline` is commit `f0663fdff1208db76b9e5b22b00bc56411032771`, the first on which the benchmark ran with 100
peer processes. No answer was wrong. It already has relays, coordinators and the start-up cache.

```sh
bench/run 100 1 --rate 25 --warm-up 45 --duration 60 --restarts-per-hour 1 --seed 1
```

This was one run on a 32-core AMD EPYC machine that other work saturated: its load average was 392 at the start and
324 at the end. The run shows that the answers are right. **Its times are no basis for a speed-up claim.** To
compare a later version, run both alternately on an idle machine.

| Figure | Value |
| --- | --- |
| Queries, without and with the warm-up | 1,514; 2,666 |
| Wrong, warm-up included | 0 |
| Complete; partial during an outage | 48.4%; 50.0% (two kills and a pause, at 20 times the default rate) |
| Unexplained partial; refused | 1.6% (24 answers, all with reason `timeout` and within 10 s); 0 |
| p50; p99 | 177 ms; 5,000 ms, which is the latency that a failure counts as |
| p50; p99 in the last 10 s | 20 ms; 71 ms |
| CPU per query | 163 ms: ordinary peers 61, coordinators 45, relays 35, voters 22 |
| Mean PSS | 90 MiB: ordinary peers 47, relays 97, voters 177, coordinators 374 |
| SQL executions per peer and query, full mix | 2.6 |
| Rows and bytes per answer | 51.6; 20 KB |
| `cluster up`, with the creation of the start-up caches | 39 s |

The first unexplained partial answer named a peer that was up, 0.2 s after a mapping edit began. Its cause was not
determined.

## Alternating runs on reserved cores

On 32 idle threads the baseline holds 100 peers at 400/s. Network seed 4, three runs each on new clusters: 40 s at 50/s,
then 20 s at 400/s.

| Version | p99 at 50/s | CPU per query | p99 at 400/s | CPU per query |
| --- | --- | --- | --- | --- |
| `baseline` | 89, 100, 95 ms | 103, 114, 107 ms | 96, 102, 100 ms | 32, 35, 35 ms |
| 89509af | 50, 47, 55 ms | 67, 69, 75 ms | 64, 61, 68 ms | 29, 27, 30 ms |

At 800 peers the baseline finishes no run, so 89509af is the reference there. It lacks [wide plans](wide-plans.md) and
[predicted results](predicted-results.md). Network seed 5, 400/s, 35 s after a warm-up of 60 s, three runs each:

| Version | p50 | p99 | CPU per query |
| --- | --- | --- | --- |
| 89509af | 54, 64, 74 ms | 267, 299, 343 ms | 59, 61, 59 ms |
| 2ec4bab | 44, 45, 46 ms | 74, 79, 78 ms | 28, 29, 30 ms |

These 35 s include one edit and the end of one restart, but no pause.

## The second baseline

The tag `baseline2` is commit `0bd9ad96`, on which the main job ran with 800 peers of the `hard` profile under churn. [Record keys](record-keys.md) has the options that led there.
Seed 99 with 1 MB databases, on an otherwise idle Xeon machine of 32 threads; no answer was wrong.

| Timeout | Queries a second | Queries | p50 | p99 | Partial in an outage | Partial without one | Refused | CPU a query |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 s | 15 | 2,726 | 183 ms | 1,032 ms | 438 | 11 | 1 | 1,042 ms |
| 2 s | 35 | 3,159 | 245 ms | The timeout | 562 | 51 | 5 | 706 ms |
| 5 s, the default; a new cluster | 20 | 2,942 | 165 ms | 1,158 ms | 571 | 0 | 0 | 887 ms |

The 11 were all `rewriting_limit` for a never-sent SQL text, and 9 of them date ranges. At 15 a second the ordinary peers took 591 ms a query, which is 8.9 cores, and at 35 they took 11.7 cores.

Most of the work on speed came before the job first ran, and so before this tag. Its gains are measured against earlier commits, in [the search](feature-search.md#on-a-cluster) and [live execution](tail-latency.md#result).

The independent workload on the same commit and machine, seed 67, at 400 queries a second after 120 s:

| Members | Duration | p50 | p99 | CPU a query | Refused in each 30 s of the warm-up, of 12,000 | Late or missing responses |
| --- | --- | --- | --- | --- | --- | --- |
| Live | 600 s | 85 ms | 566 ms | 55 ms | 11,696, 5,198, 785, 1 | 70 |
| Snapshots with two mirrors, without commits | 180 s | 25 ms | 521 ms | 45 ms | 11,658, 5,386, 223, 3 | 69 |

The workload's checker counts the last column as violations, so it failed both runs. Apart from a few at the times of outages, those requests were sent in the first 30 s. No row was wrong.

## The baseline of the new query engine

The released commit `597893b4` is the baseline for all later measurements. These are single runs at 800 peers and 400 queries a second, on 32 idle EPYC threads,
each with 45 to 60 s of warm-up and 30 s of measurement. `eb129ef0` adds the first fixes of keys, views and foreign keys, and no speed work.

| Network | Members | `597893b4` | `eb129ef0` |
| --- | --- | --- | --- |
| `hard`, seed 61 | Snapshots, two mirrors | 12.1% complete, 85.8% refused; 77 ms of CPU a query | 13.7% complete, 84.2% refused; 78 ms |
| The irregular workload, seed 1 | Snapshots, two mirrors | 1.4% complete, 97.8% refused | 2.5% complete, 96.4% refused |
| The independent `peak` workload, scale 0.3 | Live | p50 104 ms, p99 1,188 ms, 0.4% refused; 64 ms | p50 278 ms, p99 at the timeout, 5.6% refused; 73 ms |

On `hard`, coordinators took 42 ms a query, ordinary members 24 and relays 10, although most queries were refused. Starting the 800 processes takes about two minutes.
