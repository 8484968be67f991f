# Repairing plans after an edit

## Problem

A plan lived for one graph version. With an edit every 30 s, each edit made every query search at once, and a rare asker never found its plan.
At 800 peers of the independent workload, searches were 44% of a coordinator's samples at 220 queries a second, and collections 21%.
At 300 a second, 15 to 29% of the queries failed, nearly all for want of a search permit.

[An earlier entry](planner-speed.md#not-built) rejected repair, because a search's goals take about 7 MB. The wrong guess was that they must be kept.

## Options

| Option | Result |
| --- | --- |
| Keep all goals of a search | Not built. It about doubles a plan's memory, all of it pointers for the collector. |
| Keep a plan unless it uses the edited mapping | Not built. A plan uses about a quarter of all mappings, and a new mapping can improve any plan. |
| Share the search behind a hub among askers | Not built. It needs askers to arrive with equal goals, which templates and chosen columns prevent. [Wide plans](wide-plans.md) failed on that. |
| **Keep only the tree of paths,** as three integers and a byte for each goal | Chosen. The memos restore a goal by unfolding along its path, and a hash tells which result it was. |

A finished search leaves each node with goals that contain all unfoldings into it. An edit can break that only over a new edge, or into a peer that
lost a goal. The repair follows those edges from the restored goals, and then continues as any search does. The same code does both.

Two details were needed for correctness:

- The shortcut that prunes a goal against the one that it came from must not use a superseded goal, whose replacement may have been lost.
- A new layout at the asker can leave no root goal at all. `CodeRowChangeTest` found that the asker then kept its old subquery.

A search that met a limit keeps no tree. `PlanRepairTest` passed on 25 generated networks of 32 edits each, and `RandomNetworkTest` on 2,000.

## Measurements

One run each on a virtual machine of 32 cores, seed 22, three coordinators and four relays, edits and commits but no outages, rows not checked.
The second has 700 peers, because 800 with full plan caches exhausted its 64 GiB. The runs are therefore not a comparison of the repair alone.

| Build | Peers | 400 queries a second, once warm | Cores at the coordinators |
| --- | --- | --- | --- |
| Before | 800 | 21 to 33% failed, p50 490 to 560 ms | 13 |
| With repair and earlier filters | 700 | In seven of ten periods of 30 s, at most 0.11% failed, with p50 73 to 134 ms and p99 283 to 709 ms. In three, 2 to 10% failed. | 7.5 to 10.8 |

The worst period lost 4.4 cores to other tenants; the cause of the other two is unknown. Repairs were 2.4% of a coordinator's samples, and searches for new plans 23%.

All changes since `4c2384c` together, alternately on an otherwise idle machine: 800 peers, the new seed 37, 400 queries a second, 60 s after 130 s.
The first run lost some CPU time to other tenants.

| Build | p50 of the responses, ms | p99, ms | Refused | Partial without an outage | CPU a query, ms |
| --- | --- | --- | --- | --- | --- |
| `4c2384c` | 1,235, 901, 926 | the timeout | 34, 19, 20% | 5.9, 3.1, 2.9% | 74, 73, 74 |
| `a1e08e5` | 100, 101, 105 | 422, 393, 420 | 0.00, 0.01, 0.01% | 0.02% each | 45, 44, 45 |

On the `hard` profile (`dd943e8`, seed 92, 10 queries a second) repair cannot help much, because 65% of the queries were new. Of 1,728,
21 ended as `rewriting_limit` and two as `timeout`. Ordinary peers took 475 ms a query, and 76 ms with snapshots at twice the rate.

## The next costs

| Cost at 400 queries a second | Change | Gain by itself |
| --- | --- | --- |
| Testing a join's values against every summary: 14% of a coordinator | The values are hashed once, into an array. | Not measured |
| A peer built a filter after 33 lookups, each of which was a subquery to every peer | It builds one after three. | Not measured |
| Eight coordinators and eight relays on one host each compiled the same code. From a cold start they refused 96% for 165 s, beside other work. | Four of each | Not measured |
| Sixteen searches at each coordinator on a saturated host | The limit follows the CPU share that searches get. A floor of two refused queries while ten cores idled, so it is one for every eight cores. | Not measured |
| Collections: 22% of a coordinator, with pauses of 5 to 14% of the time | None | |
| Waking every live member for each sweep: 6 to 8 cores, at 5 queries a second too | None; snapshots avoid it | |
| A cold start at 400 a second fails over half of the queries for 60 s. The peers' compilers alone take 300 CPU-seconds. | None | |
