# The first runs of the new engine on a cluster

## Problem

The [record cache](record-cache.md), the [packed search](packed-search.md), the [fewer goals](fewer-goals.md) and the [lower fixed cost](query-overhead.md) were each measured in one process or
on at most 100 peers, on a machine with a load of 40 to 220. Nothing had shown what they give together at 800. [The baseline](baseline.md#the-baseline-of-the-new-query-engine) has the runs before them.

All runs below are single runs on 32 EPYC threads. Unless stated, they have snapshots, two mirrors, four coordinators and a timeout of 2 s. No checked answer was wrong.

## 800 peers, at rising rates on one cluster

Commit `da829f54`, which lacks the [screening of concatenated names](candidates.md). Each rate ran for 40 to 60 s, of which the last 25 s count. The p99 was the timeout in all.

| Network | Queries a second | p50, ms | Complete | CPU ms a query: all, coordinators, ordinary members |
| --- | --- | --- | --- | --- |
| `hard`, seed 161 | 50 | 677 | 77% | 564, 382, 163 |
| | 150 | 675 | 70% | 202, 158, 38 |
| | 250 | 869 | 55% | 120, 98, 20 |
| | 400 | The timeout | 34% | 75, 61, 12 |
| `irregular`, seed 101 | 15 | 671 | 69% | 2,058, 550, 1,382 |
| | 30 | 1,220 | 55% | 1,096, 174, 860 |
| | 60 | The timeout | 34% | 533, 84, 424 |
| | 120 | The timeout | 11% | 281, 57, 211 |

An earlier run of `e83fa10d`, on a contended host, completed 23% on `hard` and 0.7% on `irregular` at 400 a second. One query of it got HTTP 500, whose log was lost. Later runs did not repeat that.

## 800 peers at 400 queries a second

Commit `96928704`, against the baseline's runs of `597893b4`. The seeds and two warm-ups differ, and the runs did not alternate, so this shows a direction and no established gain.

| Network | `597893b4` | `96928704` |
| --- | --- | --- |
| `hard`; seeds 61 and 162; warm-up 45 and 120 s | 12% complete, 86% refused; 77 ms of CPU a query | 40% complete, 59% refused; 75 ms. Still rising at the end. |
| The irregular workload; seeds 1 and 102; timeout 5 s; rows not checked | 1.4% complete | 21% complete |
| The independent `peak` workload, live; seeds 1 and 102; warm-up 60 and 90 s | p50 104 ms, p99 1,188 ms, 0.4% refused; 64 ms; 12 late responses | p50 399 ms, p99 at the timeout, 2.6% refused; 73 ms; none late |

**The live run is worse than the baseline's.** The cause was not examined. A relay's cache served all coordinators, where each now fetches for itself, and the relay's interval now rises to 75 ms under load.
The first fixes alone had also taken that run to 73 ms, though the rewritings that they added have since been removed.

Voters logged that too many witnesses did not store a mark, and that changes were not saved, in the runs of both profiles. In the run of 300 peers, the one such error was during `cluster up`.

## 300 peers

Commit `b23ba9bf`, `irregular`, seed 1, on which the changes were tuned, with a third of the usual records and an edit every 5 s. At 200 queries a second from a cold start, 15% of the first 10 s were complete,
86% of the next, and all later ones. After 50 s the p50 was 17 ms and the p99 91 ms, at 64 ms of CPU time a query: 21 at coordinators and 36 at ordinary members. Only the answers' form was checked.

## Where the time goes

- **`hard` is bound by the search.** The machine completes about 135 queries a second, and the coordinators take 24 of its 32 threads. Their counters have 8,800 s of elapsed time for planning and 1,550 s for
  execution. The record cache works: 82% of the candidates were answered from it, and 0.07% needed an assembled subquery.
- **A completed query costs the coordinators 180 ms,** several times what a warm search and the share of new shapes predict. The cause was not found. Candidates are four sets of cold memos,
  the replacement of full memos with all plans, the collector on a heap whose shares add up to 135%, and searches that time out and are repeated.
- **`irregular` is bound by the members.** A query sends about 190 requests. By the totals, a request cost its member about 7 ms in the first minute and 2 ms later, so much of it is probably the start of 800 JVMs.
  Only 15% of the candidates were answered from the cache, and 11% needed an assembled subquery. The cache cannot fill, because few queries complete, and a fetch that outlasts its query is cancelled.

The wrong guess was that a fetch is cheap because the cache makes it rare. That holds only once the cache is warm. Until then a fetch costs more than the subquery that it replaces, and each coordinator pays it again.

## What to try next

1. Profile a coordinator of `hard` at 800 peers, and compare one, two and four coordinators.
2. Decide guards from the data, which is the one relaxation that [paid on `hard`](data-first-search.md).
3. Make a fetch cheap at a cold member: a lookup of stored records in place of the general evaluator, snapshot members in the start-up cache's training run, and one message for several queries.
4. Compare live members with `597893b4` on one seed, with the relay's interval fixed and with fewer coordinators.
5. Send fewer requests: the routing index and the narrowed pages of [candidates.md](candidates.md). Let a fetch finish for the cache after its query has ended.
