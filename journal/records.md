# Evaluating goals on fetched records

## Problem

At 800 peers, a query cost an estimated 94 ms of CPU time without its search. Most of that was paid for each pair of query and member: the member's goals were assembled
(64 ms for all members of a new shape), encoded, decoded, compiled and joined, for 1.5 rows on average. A relay cached the members' lookups, but still ran that whole evaluator on them.

## Options

| Option | Verdict |
| --- | --- |
| Keep the subqueries, and move the cache of lookups to the coordinator | Measured before this change: 19 to 12 ms for a cached plan, and a new shape still costs 64 ms. |
| Guess one record shape for each layout, and give each member a fetch service | Rejected. Two prototypes that guessed shapes failed on the next network, and a new message would need a fallback for members of the previous release. |
| Cache single lookups, and detect a miss during the evaluation | Rejected. Finding a miss takes an evaluation, and a fetch that fills it in one round trip needs the join tree anyway. |
| **Derive the joins from the factors, and write the fetch as an ordinary subquery** | Chosen. |

## Design

The planner's factors already say which rows around an anchor they read. `AtomTree` takes a spanning tree of each factor's equijoins, and `RecordSchema` numbers the paths and
columns of those trees. A fetch is a subquery with one goal for each path, so members, mirrors and database servers need no new code, and its bytes are the same for all values.
Nothing is assumed about layouts or data: the fetched rows are a part of the member's database that holds every match.

- **Shapes grow.** A fetch includes what earlier fetches needed. A path that visits a table twice is left out of that, since it can lead to all letters of a place.
- **The locator is a superset.** It takes the values, words and prefixes of the filters, and ranges only if there is nothing else. A search by person and period so shares the person's records.
- **The member's evaluator stays,** for subqueries without a filter, joins through functions, and more records than a fetch holds.

## Checks

The in-process dispatcher of the case files and random networks evaluates each subquery both ways, and compares the rows. It passed 2,500 random networks in its first run.
A later run of 8,000 networks failed that comparison five times, always for a count. The counts were equal, but their encodings were not: which distinct value shares the row with the
number depends on the order of the rows, and the marker for a row without a record depends on which subsumed rows were dropped. The test now compares the rows that are counted.
