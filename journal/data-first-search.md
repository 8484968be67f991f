# Letting the located records decide the tests

**Verdict: not built.** Relaxing, proving and refining gives the exact rows, but takes as many steps as the exact search on `hard`, and about twice as many on two other networks.
Its p99 is worse on all three.

## Problem

At 800 peers of `hard`, the exact search makes 43,000 rewritings for a mean query, and over 200,000 at the p99. Most goals are detours around a guard or filter
([planner-bounds.md](planner-bounds.md)), which the few matching records of a query mostly pass. An earlier prototype with its own semantics used that to answer in 4 ms,
and failed on the next network. The question was whether the same idea, on the product's unfolder and containment test, cuts the mean and the p99 severalfold on every network.

## The prototype

1. **Relax.** After each step, drop the conditions whose class is not *counted*: guards of conversions, value tests, NOT NULL tests and inner joins. A literal on a joined row,
   such as a role, stays. The query's own conditions are counted from the start. Of two equal goals, the path with fewer dropped conditions stays. The goals are an upper bound.
2. **Prove.** For each *source*, a member with a row under the bound, unfold the real rules along its paths, with shared prefixes, and evaluate them on its fetched records.
   A source is finished if its proved rows subsume its bound. A page ignores the rows that sort after its last proved row.
3. **Refine.** Replay an unproved row's path with one more class at a time, to find what it failed. Count those classes, and search again for the unfinished sources.
   That search omits each goal whose columns could add nothing to the proved rows.

A class is the guards of one result column, or the value tests or the existence tests of one attribute. Attributes come from a union-find over the columns that rules copy.

The commit "Add the data-first search prototype as a patch" has the code as `journal/data-first-search.patch`, which applies to 39ab669f. See `prototype/datafirst/run` there.

## Method

The networks have 800 peers: `hard` (seed 61), `irregular` (seed 1) and `workloads`, each with the first queries of its own mix. In a *dirty* copy, 4% of the text and date cells
outside keys and code columns got a prefix or suffix, or lost a separator. A *step* is a rewriting of a search or a replay. The step to stored rows and the evaluation of records
are not counted, which favours the prototype. With all classes counted, its search made exactly the product's number of rewritings on 120 queries at 200 peers.

Each figure is from one run, and the counts do not depend on the machine's load. With 100 to 300 queries, a p99 is one of the three largest values.

Rows were compared for each root goal and selection, before joins and counts, and on the first page only. **All 1,597 finished runs equalled the exact plan's rows;** 1,474 had rows.
One more ended at a member's timeout. The prototype has no network-scoped or broken mappings, no coverage and no limits on recursion.

## The relaxed search alone

300 queries; mean / p50 / p99. *Nodes* are those with a goal, summed over a query's root goals.

| Network | Exact rewritings | Relaxed rewritings | Exact goals | Relaxed goals | Nodes, exact mean | Memos: exact, relaxed |
| --- | --- | --- | --- | --- | --- | --- |
| `hard` | 42,968 / 21,740 / 289,012 | 11,252 / 9,209 / 40,187 | 6,956 / 3,764 / 39,740 | 1,913 / 1,652 / 5,808 | 894 | 258, 81 MB |
| `irregular` | 16,707 / 8,437 / 138,009 | 21,700 / 10,228 / 382,820 | 3,803 / 2,461 / 24,558 | 4,619 / 2,556 / 60,454 | 922 | not comparable |
| `workloads` | 11,230 / 7,104 / 44,312 | 11,961 / 7,364 / 51,536 | 1,914 / 1,249 / 6,554 | 1,807 / 1,141 / 6,419 | 1,561 | 98, 73 MB |

This table already decides the question, since proof and refinement only add to it.

- **Only `hard` has the product of conditions.** There the bound is 3.8 times cheaper, and 7 times at the p99.
- **`workloads` is at the floor,** with 1.2 goals a node. Its cost is the number of edges times the number of root goals.
- **`irregular` has a product of values.** In the goals that we read, it was constants from several source tables, times spellings of a name such as `PARSE_TEXT` over a concatenation.
  Those give different rows, so dropping conditions does not merge them.
- **Filters also prune.** The relaxed search of `irregular` reaches 1,077 nodes for 922. Two of its 300 searches hit a limit after a minute of CPU time, and the memos grew to 501 MB.
  The exact search closed on both. Without them, the relaxed mean is 15,500 and the exact one 16,700.

## Until exact

Mean / p50 / p99 of all steps. Each round is one search, with every class that some unfinished source has failed.

| Network, queries | Exact | All relaxed | Sources finished after rounds 1, 2, 3 | Rows | Queries |
| --- | --- | --- | --- | --- | --- |
| `hard`, 150 | 42,825 / 21,186 / 219,681 | 42,028 / 19,773 / 639,234 | 71, 98.7, 99.2% | 76, 99.1, 99.5% | 19, 79, 91% |
| dirty | the same | 67,125 / 21,793 / 1,253,191 | 69, 98.6, 99.2% | 74, 99.1, 99.5% | 15, 73, 90% |
| `irregular`, 150 | 19,112 / 7,711 / 150,138 | 35,677 / 18,788 / 336,553 | 78, 99.8, 100% | 32, 99.7, 100% | 27, 85, 99% |
| dirty, 100 | 16,218 / 7,711 / 150,138 | 31,831 / 19,019 / 336,553 | 76, 99.8, 100% | 33, 99.8, 100% | 26, 83, 99% |
| `workloads`, 100 | 10,278 / 7,104 / 36,639 | 25,753 / 12,568 / 189,386 | 93, 98.6, 99.4% | 96, 99.0, 99.4% | 40, 81, 92% |
| dirty | the same | 25,821 / 12,760 / 189,386 | 92, 98.6, 99.4% | 96, 99.1, 99.4% | 39, 81, 92% |

*Rows* are the maximal rows of the first bound; the prototype does not count records. The median query has 18 to 31 sources, and one unfinished source costs a whole search.

- **Proof is cheap, and absence is expensive.** The replays take 360 to 1,200 steps a query, and finding the failed classes 160 to 980. All other steps show that no further row exists.
- **Better paths would not help much.** 72 to 93% of the rows that round 1 leaves unproved are not in the answer. The first bound is the answer in only 26 to 47% of the queries.
- **Some of the tail does shrink.** One page query of `hard` took 55,000 rewritings for 232,000, and one search by person 28,000 for 209,000.
- **Date ranges make a new tail.** The 14 of `hard` took 192,000 steps on average for 67,000, in up to seven rounds. The other 136 queries took 26,600 for 40,300, and 33,200 when dirty.
  A search with some classes counted can exceed the exact one: 536,000 rewritings for 80,000. We did not find the cause. Containment may miss goals that are equal but
  were relaxed differently, so a better relaxation might remove this tail. It would not change the first table's verdict on `workloads`.

## Variants

Mean / p99 of all steps.

| Variant | `hard` | `hard`, dirty | `irregular` |
| --- | --- | --- | --- |
| Exact | 42,825 / 219,681 | the same | 19,112 / 150,138 |
| One relaxed round, then the exact search if a source is unfinished | 48,564 / 255,666 | 49,964 / 255,641 | 35,461 / 366,767 |
| **Only guards relaxed** | **18,462 / 78,779** | 31,102 / 201,297 | 20,842 / 181,068 |
| The same, with one search for each maximal set of failed classes | not run | 33,457 / 237,608 | not run |
| The same as a fallback, once the exact search passes 30,000 rewritings (computed from the runs) | 33,612 / 108,779 | 44,142 / 231,297 | not run |
| An oracle picks the cheapest of exact, all relaxed and only guards, for each query | 16,970 / 78,779 | 25,027 / 163,230 | 16,217 / 150,138 |

Relaxing only the guards looks like a gain of 2.3 and 2.8 times, because no generated value of `hard` fails one. With dirty values only 2% of the sources are unfinished,
but they are in 35% of the queries, and the gain falls to 1.4 and 1.1 times. On `workloads` at 200 peers, relaxing the guards changed no count.

These ran on 40 queries of `hard` at 200 peers, where the exact search takes 9,917 steps on average:

| Change by itself | Mean steps |
| --- | --- |
| One search for each source's set of failed classes, in place of their union | 22,479 for 8,492. Each search pays for the whole graph. |
| Omit the goals that add no column to the proved rows | 7,932 for 8,462; with a search for each maximal set, 18,830 for 23,330 |
| Count the value tests from the start | 8,160 for 7,932 |
| Keep a goal when it leaves the queue, so that the best path wins each tie | 11,964 for 9,917, in the exact search |

## Wrong guesses

- That relaxing leaves one or two goals at a peer everywhere. It leaves four on `irregular`.
- That lost columns are a large factor by themselves. The exact goals have only 1.0 to 1.15 maximal sets of columns for a node and anchor table. Most other sets are the price of a detour.
- That a union-find gives the attributes. Attribute-value tables merged most columns of `hard` into one. Leaving such columns out separated its dates and codes, but not the text columns of `irregular`.

## Recommendation

Keep the exact, data-independent search. Its plans can be cached and repaired, it needs no round trip before it ends, and dirty data does not slow it.

1. **Make a step cheap.** That is the only change that helps all three networks. At the 0.3 µs of the flat-array prototypes, the mean query of `hard` takes 13 ms, and its p99 65 to 90 ms on one thread.
2. **Take the step to stored rows only at members that may match.** The median query of `hard` has rows at 22 of 800.
3. **Give equal conversions one normal form.** `irregular` keeps 3,803 goals for 1,063 sets of columns. Relaxing the guards removes only a fifth of its rewritings, and relaxing everything no more, so the rest lies in
   the values. The ratio 3.6 bounds the gain; goals that really differ stay.
4. Return to the records only if the tail of `hard` still misses its target, and then for guards alone, **without a second search**: keep the pruned arrivals as a graph, and walk it forward
   with the values of the 2% of sources that fail. That is not built, and needs a forward evaluator of the rules. Its bound is the first search and the replays: 2.3 times fewer steps on `hard`, 2.8 at the p99,
   1.2 on `irregular`, and none on `workloads`.

Conditions as bit sets over the located records were not built either. They need a search that locates the records, and then one that is no smaller than the relaxed one. That is two passes over the graph,
where the exact search of `workloads` costs little more than one.
