# The searches of a whole stream

## Problem

At 800 peers of `hard`, searches were 42% of a coordinator's 60 ms a query. The aim was under 5 ms a query from the second minute on, with an edit every 30 s, and no query that waits 100 ms for a search.
**It was not reached on `hard`:** that takes 4 to 8 ms from the fourth period on, and up to 0.5% of the queries still plan for over 100 ms of CPU time. The other networks were near that mean before these changes.

## Method

One process planned the queries of every second, fourth or eighth asker by rank, in their order, on two to six threads. A period is 12,000 queries of the whole stream, with one of the benchmark's edits.
Times are thread CPU time, on tuning seeds, from single runs at a load of 60 to 150 on 32 threads. Pairs of builds ran side by side. Counts are exact.

## Where the time went

Commit `79932dea`, ms a query for planning, with the witnesses:

| Network | Period 1 | 2 | 3 | A new plan: ms, rewritings | A repair, ms |
| --- | --- | --- | --- | --- | --- |
| `irregular` | 14.8 | 5.2 | 4.8 | 12; 3,200 | 2.2 |
| `varied` | 11.4 | 3.6 | 3.8 | 13; 4,700 | 1.3 |
| `workloads`, periods of 6,000 | 19.3 | 5.1 | 3.3 | 10; 3,500 | 0.9 |
| `hard`: in the query + wide searches | 48 + 23 | 20 + 14 | 15 + 9 | 52; 21,000. Wide: 1,000; 250,000 | 1.6. Wide: 7 to 117 |

**`hard` pays for a start, not for its shapes.** With a core for each due wide search at once, the same build took 3 ms in period 4. Until then nearly every asker needs three or four direct searches and one wide one:
an estimated 1,200 CPU-seconds for all 800. Queries with further conditions, which cannot use the wide plan, took only 0.4 to 1.7 ms a query.

With all changes below, every fourth asker at a quarter of the rate, and two background threads:

| Period | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| In the query, ms | 43 | 10.2 | 4.8 | 4.3 | 3.7 | 4.0 | 3.0 | 2.8 |
| In the background, ms a query | 22 | 19.0 | 6.9 | 4.1 | 0.6 | 3.7 | 0.8 | 1.0 |
| Queries over 100 ms, % | 9.7 | 2.0 | 0.6 | 0.3 | 0.2 | 0.5 | 0.04 | 0.07 |

The first period took 52 s. No column has the collector's time, and the first table's run was not paced, so the two do not compare exactly.

## Fewer goals

Eight wide goals with warm memos; each row is measured against the build before it.

| Change | Rewritings | Final goals | ms, before and after | Direct searches, ms |
| --- | --- | --- | --- | --- |
| None | 203,571 | 41,240 | | |
| A template with a value implies one with a longer separator (`isUnambiguousGiven`) | 168,910 | 35,722 | 565, 445 | 78, 62 |
| Remove a test that another of its part implies (`Minimizer`) | 170,350 | 35,735 | 393, 397; memos 145 MB for 156 | 55, 59 |
| A code list covers a longer one if a filter excludes the further codes (`FeatureCover`) | 157,388 | 32,787 | 391, 345 | 45, 47 |

Selecting candidate containers by bit sets of their columns (`GoalIndex`) took 16 wide searches from 633 to 585 ms, and did nothing for direct ones.

The first implication was found by accident. The test of the repair reported a lost goal, which the step back over a link had proved redundant: parts without a space also lack `, ` and ` (`.
The second came from printing the goals that the test of whole goals finds redundant. Those were 18% in one wide search, and are now 0.6%.

## Repairs

An edit loses 230 of a wide plan's 41,000 goals on average, but at many peers, and the repair took every step into each of those again.
Now each goal has a 32-bit Bloom filter of the steps whose results it contained, and only those of the lost goals are taken again. Ancestors are restored only when a new goal needs its path.

| 59 edits, eight wide plans | Rewritings | ms | Repairs over 100 ms, of 472 |
| --- | --- | --- | --- |
| Before | 13,685 | 56 | 62 |
| After | 5,774 | 40 | 48 |

So large repairs remain. `WidePlans` runs them in the background right after an edit, for the plans that were used since the last one. That takes 0.2 to 5.5 ms a query, by the edit, and was not measured by itself.
Nor was the separate cache, which keeps other plans from evicting wide ones. A query now always projects a wide plan, and its direct plan is dropped.

`SearchRepairTest` compares the goals of repaired and new searches. Two of 70 seeds fail it, as they do on the earlier repair. In both, the results of the repaired parent goal are contained, and the containment test [misses an equivalent form](bugs/search-repair-false-alarm.md).
Omitting the filters of superseded goals fails 24 of 30 seeds. No seed needs the step back that the repair also takes again; that rests on the argument in `TraceReplay`.

Compiling an edit takes 20 to 50 ms. Reading fewer rules for it gained about a tenth, which is near the noise.

## Full memos

With 4 GB and 100 askers of `hard`, the memos were replaced every one or two periods, and each time all wide plans were lost. Planning never fell below 40 ms a query.
Plans refer only to factors, which are under half of the memos. `MemoBudget` now uses its whole share, evicts the transfers and verdicts of single peers, and starts empty only if the rest fills the share.

| 4 GB; ms a query, in the query + in the background | Period 2 | 3 | 4 | 5 | 6 | Memos, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Before, 100 askers | 15 + 40 | 45 + 16 | 22 + 30 | 29 + 27 | 18 + 23 | Replaced at 645 |
| After, 100 askers | 8.7 + 14 | 6.7 + 8.3 | 3.6 + 1.4 | 3.6 + 0.8 | 2.9 + 3.9 | 672 |
| After, 200 askers | 6.8 + 11 | 5.0 + 4.8 | 4.5 + 3.2 | 4.5 + 3.6 | 3.5 + 3.1 | 820 |

Neither run reached the limit of 860 MB, so this gain is that of the whole share. With a limit of 588 MB, which the 100 askers reached in period 3, periods 4 to 6 took 4.4, 3.8 and 3.9 ms in the query.
The price is that a start with empty memos is no longer prepared in the background. Evicting everything after each search, on three threads, changed none of 1,200 answers.

## What failed

| Idea | Result |
| --- | --- |
| Expand a node's waiting goals together, for locality | 576 and 603 ms for 585, with 3 and 10% more rewritings |
| Keep the verdicts on filters as bits, or in the search's own table | 596 and 580 ms for 565 |
| A finer search order | Not built: 13% of the expanded goals are superseded later |
| Another anchor for a sender with a natural key and a biography | 12 of 48,000 queries of `hard` have that form, and search for up to 8 s, so they meet `rewriting_limit`. Allowing larger branches took one from 8.5 to 0.2 s, and another from 2.9 to 8.5. |

## Not built

- **Wide goals from the layouts, before any query**, [since built](prepared-plans.md). That alone would move the start out of the load. It needs a projection that composes conversions, since many askers select a code's label or a name made of two columns.
- **Wide goals kept across a restart.**
- **Plans composed from those of the neighbours.** They would spare about half of the wide searches, and multiply the goals at each member.
