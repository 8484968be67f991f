# The last step without a subquery

## Problem

At 800 peers of `hard`, half of a coordinator's CPU time went to its 190 candidate members a query. For each plan and member, the search's goals were projected, unfolded to the stored rows, minimized and pruned
by containment, and then evaluated on about two records. Most of those steps were a plan's first at that member, so a cache did not help, and the profile was flat.

The aim was 6 ms a query for everything between a finished search and the answer's bytes. **It was reached only on `workloads`.**

## Method

The [harness](compact-cache.md#method) runs the real stream from cold through the planner, executor, dispatcher and answer writer, on two to four threads, against 800 snapshot members in another process.
Times are thread CPU time from single runs on tuning seeds. The machine's load was 60 to 160 on 32 threads, and one build varied by a fifth between runs. Stages are from a sampling profiler.

## Design

| Part | Before | Now |
| --- | --- | --- |
| A factor at a member | Unfolded for each plan, through that plan's feature tables | Compiled once for the member (`RecordFactors`), and found by its id. The plan's conversions apply to its slots as they are. |
| Goals | Pruned by containment for each plan and member | Compared on each record, by a bit for each distinct value. Only maximal goals build rows, and filters are tested only for a goal that would add a cell. |
| Wide goals | Each factor reduced to the selected slots | Only the required slots change a factor, unless a subquery is built. |
| Whether a member has a goal | Its shortest goal unfolded | One bit for each factor of that goal |
| Paths of a source | Those of all its pruned goals | Those of the goals that gave a row |
| A factor's joins | About 15 objects | One array of instructions |

`SubqueryBuilder` still prunes the goals of a subquery that is sent or explained, and in networks of up to 32 peers, whose plans must list the members at a limit. Records take the new path at every size.
A plan keeps a member's record plan from its second use. e076ed9a is the last commit with `GoalProjector`, `GoalScreen` and `JoinSteps`.

**Roofline.** A candidate of `hard` has 18 features and 1.8 records. At three cache misses a feature, of 100 ns each, planning takes 5 µs, and 13 evaluated features a record take 7 µs. That is 2.3 ms a query.

## Results

CPU ms a query, for 79932dea and for ee88589f, which has the whole design. The screen by sources is not in these rows.

| Stage | `hard`, queries 2,001 to 3,000 | `irregular`, 3,001 to 4,000; after: 4,001 to 6,000 at a743b2bb | `varied`, 1,401 to 2,100 | `workloads`, 2,001 to 3,000 |
| --- | --- | --- | --- | --- |
| Goals at the candidates | 18, 7.9 | 3.6, 2.2 | 3.5, 2.6 | 0.5, 0.3 |
| Evaluating records | 4.9, 4.5 | 2.2, 2.9 | 9.8, 10.4 | 0.9, 0.6 |
| Planning fetches | 1.6, 2.1 | 0.9, 1.1 | 1.3, 1.4 | 0.2, 0.2 |
| Witnesses | 2.2, 1.1 | 2.2, 1.1 | 2.2, 0.7 | 1.5, 0.6 |
| Exclusions, coverage and JSON | 2.1, 1.4 | 2.1, 1.4 | 1.3, 1.3 | 0.9, 0.9 |
| Execution as a whole, with the screen; its p99 | 33 and 298, 21 and 185 | 12.3 and 86, 11.6 and 87 | 23 and 157, 23 and 155 | 5.2 and 26, 4.6 and 25 |
| Heap after a full collection, MB | 1,602, 1,358 | 1,388, 1,257 | 1,206, 945 | 679, 519 |

Only the two runs of `hard` were side by side. The gain is in projected plans, which only `hard` has. A third of the 7.9 ms compiles factors for the first time.

| Later change | Gain by itself |
| --- | --- |
| `CallCache`: a conversion's guards repeat the calls of its term | On `varied`, 6,300 function calls a query for 17,500 |
| With that, a page rejects a record by its sort term without the guards, and translated rows are not encoded | `varied`, side by side: evaluation 8.4 ms for 10.9; execution 20.8 for 24.0, and 131 for 186 at the p99 |
| Exclusions read a goal's factors without restoring it, and take the verdict of an `ONLY` edge from the plan | `irregular`: 1.0 ms for 1.7 |
| Fetched rows are hashed by words, and not collected in a set | The two were 2.0 of the 5.0 ms that `varied` spent on storing replies. The gain was not measured there. |
| The warm-up builds record plans; a cached one counts as a fifth of a pruned subquery | Not measured |

## What failed

- **The first version gained nothing on `hard`:** 34 ms for 31, at different loads. It kept the old evaluator, reduced wide factors to their slots, and compared all pairs of goals by their features. Pruning had left 7 goals where it had 18,
  so evaluation rose from 4.7 to 7.7 ms, and the comparisons took 3.6. Comparing values on the record, and goals only with the first 32, removed both.
- **A record's id is computed,** so a first definition of plain factors, whose slots had to be copies, left out 72% of the goals of `irregular`. That build took 4.5 ms there for the old 3.6.
- **Witnesses from compiled factors** took 2.4 ms on `hard`, because all 800 members compiled. A bit set needs only the unfolding.

## What remains

| Cost | Idea | Why not built |
| --- | --- | --- |
| Edges with `ONLY` rules still unfold for each plan: 1.5 ms on `irregular`, 2 on `hard` | Compile each factor for each such edge | An estimated half of that. Each factor would repeat the rule's filters, and factors that share a branch must still be joined. |
| A first use unfolds, factorizes and compiles a factor, which makes the slowest early queries of `hard` | Compile the unfolding without factorizing it | An estimated third of a miss, but equal factors would no longer be recognized. |
| `varied` evaluates 2,000 records a query, at 4 µs each, two thirds of them for a page | Fetch only the records within the page's bound | It needs sorted fetches at the members. |
| Locators are planned for each request: 10 µs a candidate | Take them from the core plan | Its anchor can be another table. |

## Checks

Rows, covered and excluded members had the digests of 79932dea: 4,000 queries each of `hard` and `irregular`, 2,100 of `varied` and 3,000 of `workloads`. Up to 3% of the answers of `varied` were partial, because the members' process was overloaded, and were not compared.
At 128befc6, `varied` took 19 ms and 112 at the p99, with the new routing code but members that lacked its filters.
The random networks compare each result from records with the member's own, and the answer with the reference.
