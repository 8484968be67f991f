# The runs at 800 peers after the first engine runs

## Problem

[The first runs](first-engine-runs.md) held 400 queries a second on no network. The aim was to hold that rate with under 1% failures, within a minute of a cold start. **It was not reached.**
These runs guided the changes to [members](member-fetch.md), the [cache](compact-cache.md), the [planner](planning-cost.md), [live members](live-commits.md) and [admission](admission.md).

## Method

Each is a single run of 800 processes on 32 virtual EPYC threads at 400 queries a second, from a cold start, with a timeout of 2 s. Each build has several changes, so no row shows one change's gain.
*Steal* is the time for which the virtual CPUs waited for the host, as a share of 32 threads over the whole run, start included. Compare only runs with little of it. No checked answer was wrong.

## Snapshots with two mirrors

| Network, seed | Commit | Coordinators | Steal | Answered in each 20 s, % | CPU ms a query at the end: all, coordinators |
| --- | --- | --- | --- | --- | --- |
| `irregular`, 1 | `ece584dc` | 1 | 1% | 0, 0, 0, 6, 7, 2 | 49, 14 |
| | `7b580810` | 2 | 0% | 1, 1, 1, 3, 5, 8, 8, 5 | 66, 21 |
| | `0a645b04` | 2 | 1% | 3, 0, 6, 11, 37, 36, 52, 62, 72 | 70, 42 |
| | `a3df59c4` | 1 | 4% | 13, 28, 32, 47, 41, 43, 53 | 51, 31 |
| | `f256361d` | 2 | 1% | 11, 24, 51, 57, 86, 89, 98, and 100 in the last 10 s | 63, 33 |
| `irregular`, 104 | `54265a5f` | 2 | 5% | Lost: the run, with its start and audits, exceeded the 600 s that it was given | |
| `irregular`, 104, form checked only | `79932dea` | 2 | | 10, 22, 36, 42, 58, 72, 85, 93, 96 | 68, 37 |
| `hard`, 61 | `ece584dc` | 1 | 0% | 7, 24, 34, 38, 44, 44 | 43, 29 |
| | `a3df59c4` | 2 | 12% | 5, 21, 28, 35, 46, 49, 57, 61 | 58, 46 |
| | `475d49f8` | 2 | 0% | 10, 35, 50, 53, 76, 67, 61, 75 | 70, 59 |
| `hard`, 163 | `54265a5f` | 2 | 0% | 11, 44, 54, 61, 68, 69, 75, 76, 79 | 72, 60 |
| [`varied`](fourth-network.md), 201 | `e2b6e71d` | 2 | 14% | 0, 2, 3, 3, 2, 2, 3, 2 | 57, 9 |
| The independent `peak`, 103, without commits | `e2b6e71d` | 2 | 10% | 75 in the second minute | 55, 27 |

Seeds below 100 were tuned on. The builds from `a3df59c4` to `e2b6e71d` had a race in the planner that could lose rows, which `c91a6a66` fixed.

## Live members, on the independent `peak` workload

| Seed | Commit | Coordinators | Steal | Warm-up, s | p50, p99 of the responses, ms | Refused; partial without an outage | CPU ms a query |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `ece584dc` | 1 | 0% | 60 | 131, 1,112 | 3.0%; 0.2% | 54 |
| 1 | `7b580810` | 2 | 8% | 60 | 1,753, 1,816; 78 responses were late | 65%; 23% | 54 |
| 1 | `475d49f8` | 2 | 0% | 60 | 116, 1,622 | 2.1%; 0.2% | 54 |
| 104 | `54265a5f` | 2 | 0% | 90 | 259, 1,516 | 0.7%; 0.5% | 60 |

Release `597893b4` had 104 and 1,188 ms, 0.4% refused and 64 ms on seed 1. **Live members are still no faster than in that release.**

## The number of coordinators

Four coordinators with 5 GB had a p50 of 399 ms and 73 ms of CPU time on the live workload, on another seed, and one with 20 GB had 131 and 54. Each coordinator compiles the same code and fills
its own memos and cache. One alone leaves no warm survivor. So `cluster up` now gives a 32-core host two with 12 GB, and they [share their fetches](record-sharing.md).

## Where the time goes

Shares are of a coordinator's sampled stacks, after two minutes.

- **`hard` is bound by the coordinators,** which take 24 threads. Searches are 42%, and the last step to the candidates' stored rows 26%. Evaluating cached records is 12%.
  The collector's pauses are 16% of the elapsed time, and both heaps are full.
- **`irregular` needs 2.5 million fetches to fill its cache,** at about 0.45 ms each. At a coordinator, screening members and the last step are 25%, the search 24%, and cached records 24%.
- **Live members** cost 9 ms a query on their event loops, mostly for checks, and 10 to 15 ms on their evaluators for only 8 to 10 requests. The second figure is not explained.
- **The p99 of the live workload is the same for all kinds of query,** so it comes from stalls of the whole system. Their cause was not found.

## Wrong guesses

- That replacing full memos made a query of `hard` so costly. With 20 GB it still took 67 ms at the coordinator, against 180 ms with four coordinators.
- That the lock on compiling an edit, on which threads waited for 26 s in 32 s, hid slow code. Compiling an edit takes 30 to 60 ms of CPU time. The rest is probably the wait for a core.
- That a cache which is large enough ends the fetches. The first query for a value asks each member that has it, which leaves 35 requests a query on `irregular`.

## Rejected without a run

A coordinator could copy whole snapshots, since these networks have 1 MB a member. That would remove nearly all fetches here, and none at members of 2 to 40 GB.

## What to try next

1. Prepare memos and wide plans before `/ready`, or keep them across a restart. The first 1,000 queries of `hard` spend 100 CPU-seconds on memo misses.
2. Plans without objects for each member, and a fixed young generation, for the collector's share. A cheaper last step for projected plans.
3. The [routing index](compact-cache.md) with sort keys, so that a page asks few members. `varied` needs that for ranges of dates too.
4. Find the stalls of the live workload with a timeline of pauses, sweeps and edits.
