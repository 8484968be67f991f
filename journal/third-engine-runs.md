# The runs at 800 peers that first held the rate, and the new seeds that did not

## Problem

After [the second runs](second-engine-runs.md), no network held 400 queries a second. Now the independent workload meets the live target on a new seed.
`hard` and `irregular` held the rate on their tuning seeds, **and not on new ones.**

## Method

As before: single runs of 800 processes on 32 virtual EPYC threads, from a cold start, with a timeout of 2 s, and not alternated with a release. Steal was under 1% unless a row says otherwise.
Each answer of `hard` was compared with the oracle, and about 5,000 in each run of `peak`. `irregular` and `varied` ran without audits, so only form and agreement were checked. No checked answer was wrong.
[The heap's runs](coordinator-heap.md) come first.

## Snapshots with two mirrors

| Network, seed | Commit | Answered in each 30 s, % | The last 60 s: failures; p50, p99 in ms | CPU ms a query: all, coordinators | Candidates, fetches, assembled subqueries an answer |
| --- | --- | --- | --- | --- | --- |
| `hard`, 61 | `587a2e7e` | 17, 55, 79, 99, 100, 100, 100 | 0.01%; 25, 277 | 45, 36 | 182, 11, under 0.1 |
| `hard`, **165** | `84221a24` | 13, 43, 57, 64, 72, 78, 78 | 22%; 767, timeout | 76, 63 | 202, 19, under 0.1 |
| `irregular`, 1 | `123bcb52` | 23, 87, 100, 100, 100, 100 | 0.004%; 22, 119 | 36, 20 | 154, 30, under 0.1 |
| `irregular`, **111** | `2d95a3dc` | Lost: the run exceeded its 800 s, with 5% of steal | | | |
| `irregular`, **112** | `84221a24` | 7, 20, 33, 44, 50 | 53%; timeout, timeout | 76, 40 | 97, 38, 9.2 |
| `varied`, 3, with 4% of steal | `8eba2f90` | 6, 24, 34, 40, 47, 50, 51 | 49%; 1,508, timeout | 73, 30 | 279, 80, 3.5 |
| `varied`, 3 | `123bcb52` | 5, 28, 50, 75, 86, 83, 95 | 11%; 544, timeout | 74, 39 | 267, 30, 0.8 |

## Live members

| Network, seed | Commit | Warm-up, s | Failures; p50, p99 in ms | CPU ms a query |
| --- | --- | --- | --- | --- |
| The independent `peak`, 7 | `58707163`, which is `9e08c24a` before a rebase | 90 | None; 92, 284 | 33 |
| | `587a2e7e`, with tracing | 60 | None; 67, 239 | 30 |
| The independent `peak`, **113** | `84221a24` | 60 | None; 66, 208 | 28 |
| `irregular`, 1 | `8eba2f90` | 150 | None; 106, 282 | 57 |
| `hard`, **164** | `2d95a3dc` | 150 | 1.4%, and none in the last 30 s; 110, timeout | 65 |

Bold seeds were not tuned on. The first row differs from `79932dea` in speed only by [the probe before a join](joins.md); the earlier p99 was 1,500 to 1,600 ms, on other seeds.

## What the new seeds showed

The builds differ too, so a regression after `123bcb52` is not excluded. `90df3d70` changed the eviction of memos, and `65faa27d` the assembled subqueries.

- **`hard`, 165:** searches were still 55% of a coordinator's samples after 150 s, against 31% on seed 61. Background searches get a quarter of the cores, so the wide plans probably arrive too slowly
  for a saturated coordinator to recover. Threads also waited 25 s in 32 s for the lock of `RecordStore`.
- **`irregular`, 112:** an answer had 9 assembled subqueries, against under 0.1 on seed 1, and the members' evaluators took 3.4 cores. Searches were 44% of the samples, against 15%. Neither was analyzed.
- So one seed of each generator was too little to tune on. A few mappings near a hub can change the cost of every query.

## A fault that only these runs found

From `2fdd7a59` on, a few queries in 70,000 ended in HTTP 500. A repair moves the earlier root goals to the asker's first node, and the explanation of an exclusion read them at the node of the edge.
`84221a24` fixed that, and `InheritedLinksTest` has the case.

## Wrong guesses

- That `hard` was bound by CPU time alone. It went from 75% to 97% complete with JVM options, at more CPU time a query.
- That a longer warm-up would show a better steady state. With the old options it showed none.

## What to try next

1. Profile `irregular` with seed 112 and `hard` with seed 165, and tune on several seeds at once.
2. Shorten the start: derive wide goals from layouts before `/ready`, and keep them across a restart.
3. Read `RecordStore` without its lock. Bound the records that `varied` fetches for a page.
