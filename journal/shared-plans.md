# Plans projected from one wide plan of each asker

## Problem

At 800 peers of `hard`, a search makes 41,000 rewritings on average, and over 200,000 at the p99. Of each 12,000 queries, which is 30 s at the target rate, 8,080 bring a new root goal at first,
and 3,677 after five minutes. The aim was 3 to 10 times fewer rewritings for the stream, with exact answers.

## Options

| Option | Counts | Verdict |
| --- | --- | --- |
| Fewer goals by reasoning about guards | We printed the 23 to 159 goals at a peer for eleven columns. They differ in lost columns, filters, NULL tests and three name templates, of which none seemed to imply another. | Not built. [One does](search-stream.md). |
| A better search order | 18 to 19% of the expansions of two wide searches were of goals that were superseded later. | Not built: that bounds the gain. |
| Guards decided by the data | 2.3 times on clean `hard`, 1.4 with dirty values, and nothing elsewhere ([data-first-search.md](data-first-search.md)). | Not built. |
| One root goal for all orders of its columns | 9 to 23% fewer new root goals on `hard`, and 2 to 5% on `irregular`. | Not built. A projection covers it. |
| One wide plan for each set of required columns | 32 askers had 190 such sets in 20,000 queries. Simulated with real searches, it saved 22 to 40%. | Rejected. |
| Core plans for direct searches too | On `irregular`, 3,900 core plans in 30 s would replace the witnesses, sources and exclusions of 6,350 plans: an estimated 12%. | Not built. |
| **One wide plan for each asker, without required columns** | Below. | Built. |

An [earlier planner](wide-plans.md) had wide plans too, and projected each member's assembled goals. Here only the members that may match pay for a projection.

## Design

- **Relax.** `GoalRelaxer` makes a root goal's strict columns optional, and the containment test confirms that requiring them again gives the root goal. `GoalOutline` names each column without regard to the others, so the union of columns is a goal.
- **Project.** Selecting columns and requiring a value are monotone, and commute with unfolding. So the goals that the wide search kept at a member's nodes give all rows. The usual last step then minimizes and prunes them.
- **Coverage is not projected.** A member without the required date must be `excluded`, and the screen needs the sources of required columns. Both come from a real search for the strict columns alone, the *core plan*. `hard` has 3,150 of those in 30 s, for 8,000 root goals.
- **Pay first.** A wide search of `hard` makes 11,000 to 660,000 rewritings, as many as six or seven direct ones. `GoalFamily` starts it once direct searches have cost 10 rewritings an edge more than projections would, and the last one brought no new column.

## Result

Every 25th of the 800 askers by rank, from the 13th, on seed 61, on which the policy was tuned. The twelve busiest askers send 42% of the queries and repeat the most, and are not in the sample.
Each query also finds the goals of 180 random members, as many as a cluster's screen lets pass. Between two periods, one random mapping is removed and the last one restored.
Both runs are of `4bc79003`, once, side by side, at a load of about 100 on 32 threads. Counts are exact; times vary by a third.

| Period of 30 s | Rewritings a query: direct only | Shared: in the query + in the background | Queries over 30,000: direct only, shared | CPU ms a query: direct only | Shared | Of that, the members' goals: direct only, shared |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 27,869 | 8,370 + 10,126 | 31, 8.7% | 200 | 127 + 79 | 22, 46 |
| 2 | 19,331 | 3,835 + 5,148 | 19, 2.9% | 63 | 46 + 26 | 12, 29 |
| 3 | 24,702 | 2,694 + 3,358 | 24, 1.5% | 91 | 54 + 19 | 14, 40 |
| 4 | 16,861 | 848 + 1,104 | 21, 0.6% | 60 | 41 + 4 | 10, 35 |
| 5 | 19,100 | 7,033 + 1,867 | 21, 4.0% | 64 | 58 + 17 | 10, 29 |
| 6 | 15,697 | 4,282 + 0 | 17, 3.2% | 56 | 41 + 0 | 9, 26 |

Without edits, periods 6 to 10 of `b6fd584a` took 400 to 700 rewritings a query.

**The rewritings fall by 1.5 times at first and by 2 to 9 times later, but the CPU time by far less.** There are three causes.

- **The last step costs three times as much.** It reads about 55 wide goals at a member in place of 8, and a projected plan is not repaired. The sample also pays alone for memos that 25 times as many queries would share:
  ten askers that repeated their queries under new versions took 17 ms for it, and 19 ms in all.
- **The first two minutes gain little.** A rare asker's wide search pays only after about ten of its queries. The memos are a third larger.
- **One removed mapping in five or six carried most paths.** Periods 5 and 6 repair that, at up to the cost of each wide search.

| Other network | Rewritings a query, direct only and shared | CPU ms a query |
| --- | --- | --- |
| `extreme`, 200 peers, every 20th asker, period 1 | 12,037 and 2,322 + 4,155 | 89 and 46 + 74 |
| Period 2 | 7,110 and 1,302 + 100 | 31 and 17 |
| `irregular`, 800 peers, every 11th asker from the 6th | No wide search started in 72,000 queries. In another sample, the third busiest asker got one of 60,000 rewritings. | |
| `workloads`, 800 peers, every 7th asker | No wide search started in 36,000 queries. | |

## What failed

| Version | What happened | Change |
| --- | --- | --- |
| Widen at the second costly miss, and give up at 128 rewritings an edge | Askers widened two or three times, and one gave up six times at 440,000. The first three periods took nearly as many rewritings as without sharing. | Wait until the columns are stable, raise the threshold, and allow 320. That gave 20,200, 9,600 and 8,600 for 35,900, 19,300 and 25,500. |
| A limit on rewritings alone | One wide goal of `irregular`, with 14 columns and three joins to one table of persons, ran for minutes as its terms grew. | A limit on CPU time. |
| That limit, with any costly searches as the trigger | Four failures in 32 askers of `irregular` added over 200 MB of memos, and up to 70 ms a query. | Cheap searches count against a wide one, which may have only 1.5 times the columns of the widest direct one. None failed then, in 160 askers. |
| The wide search within a query, in half of its time | With a timeout of 2 s, that is less than most take. At 800 peers and 400 queries a second, 61% were complete after 160 s. | It runs in the background. |
| The core plan's goals as a screen | A limit in them went unreported, so a `complete` answer could have lacked rows. Found by reading; `LazySubqueryTest` has the case. | Only its sources screen. |

Reading wide goals by their ids, and omitting those that differ only in unselected columns, made the last step 15% faster.

## On a cluster

At 800 peers and 400 queries a second, `475d49f8` completed 10, 35, 50, 53, 76, 67, 61 and 75% in periods of 20 s, in one run with other changes. **The rate is not held.**
After two minutes, searches were 42% of the coordinators' samples, and the last step 26%. Its profile is flat, at about 65 µs for a member with warm memos.

| Option for the last step | Gain | Verdict |
| --- | --- | --- |
| Repair a direct plan that exists, in place of a projection | 4 to 10% of the last step, in one run of 20 askers | Built |
| Keep projected members across edits | Simulated on the stream: 10% fewer last steps with room for 300 plans, and 27% with room for all. Most are a shape's first use at that member. | Not built |
| Keep the wide goals over each member's stored rows, and project those | At most 40% by the profile, for an estimated 190 CPU-seconds in the first minutes and 2.7 GB | Not built |

## Checks

With sharing forced on for each root goal, the answers had the rows, status, covered and excluded members of direct plans: 500 queries each of `hard` and `irregular` and 600 of `workloads` at 200 peers, and 200 of `extreme` at 60.
5,200 random networks and the case files agreed with the reference. `-DsharesPlans=true` forces it in `RandomNetworkTest`. The four comparisons passed again on the final code, as did 1,000 further random networks.

## Untried

- Search the wide goals of the last run again while a new coordinator is idle.
- Let a filter on codes, or a NULL test of an unselected column, use the wide plan. Those are most of the remaining direct searches.
- Share plans that reach a network-scoped or broken mapping.
