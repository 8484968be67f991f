# Wide plans before the first query

## Problem

At 800 peers of `hard`, seed 165, searches were 69% of a coordinator's samples 65 to 95 s after a cold start, and half of the queries failed. Each asker paid three or four direct searches and then a
[wide one](shared-plans.md), all under load. The coordinators had been idle for the 150 s in which the members started.

## Design

- **A wide goal has raw columns.** `LiftedGoal` writes a root goal as conversions of unconverted cells. A filter on the anchor's codes, or a test for a value in an unselected column, becomes a conversion that must
  have a value. The projection composes those with the wide goal's cells at a member, and joins two features if one conversion reads both. So one wide goal serves a name of two parts, a code's label, a year and `kind = 'letter'`.
- **The first wide goal is a guess.** `LayoutQuery` writes the query for the main table with its lookups and children, once for each role. It passes through the ordinary splitter, so its cells equal those of real queries.
  `LayoutUsage` reads the undeclared joins and the roles from the member's mappings. If a query's cells differ in form, the containment test decides whether it is a projection.
- **`AskerPreparer` searches the guesses** after a coordinator's start, and `cluster up` waits up to 90 s for that. A query that fits an unsearched guess starts its search at once, without waiting for stable columns.
- **A shape with eight uses gets its own plan** in the background (`FrequentGoals`).

## How often the guess fits

The share of root goals, among each asker's first 20 queries at 800 peers. The parts of a join that have up to four columns are left out, since their searches are short.

| Version of the guess | `hard` 165 | `irregular` 112 | `varied` 3 |
| --- | --- | --- | --- |
| Declared foreign keys, and the columns that mappings fill | 53% | 45% | 77% |
| Also joins from key labels and rule bodies, hidden default columns, and the main table as each query's anchor | 74% | 57% | 77% |
| The main table is the one that reaches the most columns, counted for each role | 34% | 39% | 42% |
| Each column counted once; unfilled columns too; cells matched by containment | 92% | 70% | 85% |
| No role in a table with one value; roles followed through the mappings that copy them | 95% | 72% | 86% |

The third row was a wrong guess: a lookup reaches the letters once for each kind. `regional`, seed 9, was first seen after all rules but the last were written, and fitted 96%.
What still misses: inner joins without a compared column, joins through natural keys, hierarchies, a person in any role, and members with several main tables.

## Gains

One process planned the queries of a sample of askers, with one edit between periods of 12,000 queries of the whole stream. Each query also made the record plans of 180 members.
These are single runs of thread CPU time, at a load of 80 to 130 on 32 threads. The pair for `irregular` ran side by side, with the same code.

| Every 16th asker of `irregular` 112; ms a query | Period 1 | 2 | 3 |
| --- | --- | --- | --- |
| Unprepared: planning + last step + background | 105 + 22 + 0 | 23 + 11 + 21 | 23 + 16 + 3 |
| Prepared | 33 + 26 + 0 | 13 + 17 + 1 | 16 + 19 + 0 |
| Queries over 100 ms: unprepared, prepared | 20, 13% | 9, 4% | 7, 3% |

| Prepared; planning, ms a query | Period 1 | 2 | 3 | Preparation, CPU s an asker: mean, median |
| --- | --- | --- | --- | --- |
| `hard` 165, every 10th asker | 32 | 8.7 | 9.7 | 3.9, 1.8 |
| `hard` 61, every 16th | 26 | 13 | 8.2 | 2.8, 1.5 |
| `varied` 3, every 12th | 8.6 | 3.9 | 3.4 | 0.8, 0.3 |

A sample pays alone for the JIT and the memos, which reached 1 GB after 80 askers of `hard` 165. The benchmark's edits cost a prepared plan of `hard` 61 5 to 9 ms each, and the first one 32.
The raw columns were not measured apart from the preparation.

**A projected plan is slower to execute.** It has about 30 goals at a member of `hard`, against 10. The same queries ran on both kinds of plan, against 800 snapshots in one process:

| Execution, ms: projected, direct | First use | With cached record plans | The direct search |
| --- | --- | --- | --- |
| `hard` 61 | 31, 17 | 16, 11 | 56 |
| `irregular` 112 | 40, 27 | 15, 14 | 23 |

So for a shape of `irregular` that comes once, a projection saves little more than it costs, and only shortens the tail. In the streams, shapes with eight uses are 36 to 48% of the later queries, for 0.02 searches a query.
That rule's gain is estimated from these counts at 2 ms a query, and was not measured by itself.

## On a cluster

At 800 peers of `hard` 165, `015ab4ee` completed 1, 10, 23, 57, 76, 83, 88, 91, 95, 99, 98 and 98% in periods of 10 s, where `520b8552` had reached 55%. It has other changes too.
That build prepared on a quarter of the cores, and wide searches were still 22% of the samples after a minute. The starting members had probably left it too little CPU time, which was not measured.
It now takes half of the cores, and `cluster up` waits.

The preparation also plans a filter on up to six indexed columns. A snapshot has an index on each column, so at first those were mostly the wrong ones.

## Checks

`bench-engine --prepare --compare` found no difference from `520b8552` in 1,200 answers each of `hard`, `irregular`, `varied` and `regional`, at 90 to 150 peers with edits. On records, projected and direct plans gave equal rows for
600 queries of `hard` and 500 of `irregular` at 800 peers. 6,000 random networks agreed with the reference under `-DsharesPlans`.

## Not built

- Wide goals kept across a restart. The guess replaces them for most askers.
- A direct search that continues past its query's deadline. It is still repeated in the background.
- A better anchor for biographies behind a natural key. Such a search took up to 2.8 s.
