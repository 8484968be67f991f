# The cost of planning on a real stream

## Problem

At 800 peers of `hard`, a warm search took 86 ms, but a cluster's coordinators [spent 180 ms](first-engine-runs.md) for each completed query. The aim was 10 ms.
**It was not reached.** The changes below halve the memos and the stored goals, and take about a fifth from a search.

## Method

One process planned the mix in order from cold, on one to four threads, with a coordinator's collector options and an edit every few thousand queries. For each query it also
found the sources of the filtered columns, the goals of 25 to 200 members, and the exclusions. Seeds 61 (`hard`) and 1 (`irregular`), on which the changes were tuned.

The machine had a load of 70 to 220 on 32 threads, and the same build varied by half from one minute to the next. So builds ran side by side, once. Counts and sizes are exact.

## Where the time went

`hard`, commit `ece584dc`, 4 GB of heap:

| Queries | Thread CPU ms a query, mean | With the collector and compiler | New root goals a query | Memos, MB |
| --- | --- | --- | --- | --- |
| 1 to 1,000 | 152 | 244 | 0.92 | 756 |
| 1,001 to 2,000 | 70 | 91 | 0.84 | 909 |
| 4,001 to 5,000 | 71 | 110 | 0.85 | 1,165 |

- **Most queries search.** The plan cache held about 1,100 plans, and more would not have helped much this early.
- **The memos passed 60% of their budget after about 2,500 queries.** The successor's warm-up then took 9% of the process, and the collector and compiler about a quarter.
  A third of the memos were 1.4 million splits of projections, of which a seventh are distinct.
- **Memo misses** were 100 CPU-seconds in the first 1,000 queries, and about a fifth of a search afterwards. The compiler took another 30 to 45 s.
- **On `irregular` the search is a quarter of planning.** Sources, members' goals, witnesses and exclusions are 12 to 16% each.

## Changes

| Change | Gain by itself |
| --- | --- |
| Intern the splits, and the atoms, domains and outputs of factors (`Interner`) | Memos after 2,000 queries of `hard`: 475 MB for 908. Time not measurable. |
| Omit the step back over a link if each factor absorbs the round trip (`RoundTripChecker`) | 18% fewer rewritings on `hard` and 20% on `irregular`, at 200 peers. Only 4 to 7% less time on `hard` and none on `irregular`: those steps were the cheap ones. |
| Read each packed transfer once, intern projections without allocation, memoize joins in arrays, scan goals without branches | A warm search of `hard` at 200 peers: 13.3 ms for 15.3 |
| Store a node's goals as bit sets over its features (`GoalStore`) | By the layout, about 30 bytes an entry for 61. The heap with 40 queries' plans: 290 MB for 324. |
| A repair keeps the goals that an edited mapping still gives, and restores kept goals without comparing them | 24 edits of `hard`, 40 queries after each: 22 ms for 32. Three edits fell from 131, 36 and 32 ms to 6, 7 and 5; the worst stayed at over 200. |
| A repair keeps the sources of unchanged peers | In the same run, 1.4 ms for 4.5 |
| One context for the last steps of a plan (`ContextSlot`) | In the same run, 6.0 ms for 7.0, together with the bit sets |
| Memoize a cell's sources for all plans (`SourceMemo`) | `irregular`, queries 2,101 to 2,800: 2.3 ms for 3.3, with the screen itself; 900 MB of heap for 1,043, together with shared cells of record plans |

The bit sets, the repair and the context were measured in one build, each on its own stage.

**Why omitting the step back is sound.** A goal is a join of factors on one anchor row. If both mappings make their anchor from one row, and each factor's results after the round trip are
subsumed by its own results for the first row, then so is the join, and so is each conversion of it. The verdict belongs to a pair of transitions, so an edit of either discards it.
A repair follows the omitted edge like any other once the first peer has lost a goal.

Its first version, `cbff8e82`, had a race that lost rows: a verdict that another thread added between two passes counted as "absorbs", whatever it was. `RecordedRunTest` found that in one of eight runs.
The random networks and the comparisons of answers had passed. `RoundTripTest` failed six times out of six on that code.

## What remains

With these changes and [shared plans](shared-plans.md), queries 1,501 to 2,500 of `hard` took 43 to 51 ms on average and 310 to 470 at the p99, with 150 members' goals each. The wide searches in the background are extra.
Queries 2,101 to 2,800 of `irregular` took 14 ms, and 104 at the p99. The wide plans' factors took the memos of `hard` back to 750 MB by then, and to 1,260 MB after 8,000 queries of an earlier build. **So 4 GB of heap
still replaces them.**

On a busy machine, G1 misses its pause goal and stays at a young generation of 128 MB, so it promotes the tables of every running search. Six threads planned `hard` in each of two processes:

| Young generation | Pauses; their mean | Marking cycles | CPU ms a query outside the query threads, queries 1,001 to 2,500 |
| --- | --- | --- | --- |
| 128 to 512 MB, the default | 479; 54 ms | 8 | 33 |
| 1 GB | 97; 118 ms | 3 | 18 |

That trades CPU time for longer pauses, and needs a cluster to decide.

## Wrong guesses

- **That the step waits for memory.** Three queries at 200 peers, repeated with 8 MB of memos, cost as much for each rewriting as the stream at 800. A young generation of 1.5 or 12 MB was slower than
  one of 1 GB, so arenas were not built. The parallel collector, and switching off loop unrolling, changed the search by under 3%.
- **That the search's own tables answer most steps.** A mean search of `hard` makes 34,000 rewritings, but also 44,000 first unfoldings, 17,000 new features and 39,000 tests that read a shared memo.
  Only 7,700 goals are pruned by known bits alone. The prototypes' 0.3 µs had none of that work. It is spread over a dozen methods, none above 6%.

## Not built

| Idea | Why |
| --- | --- |
| Features and their steps shared between queries | Conversions of codes are specific to an asker, so it needs an estimated 3 million features. Containment would still need the small local numbers. |
| Wide searches on several cores | Cores are what is short. [Shared plans](shared-plans.md) move those searches to the background instead. |
| Fill the memos for more forms while idle | It moves the 100 s of a cold start and saves none. Not tried. |
| Plans without objects for each member | The collector was 23 to 30% of the process, mostly for references from old plans to new paths and goals. This is the next gain of that size. |
