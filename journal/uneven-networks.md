# Why some seeds needed subqueries, and why their searches are large

## Problem

At 800 peers, `irregular` held the rate on seed 1 and failed on seed 112, where 60% of the answers had an assembled subquery. `varied` had one in 94% of its answers with live members.
[Neither was analyzed.](third-engine-runs.md) Neither was a regression: both causes are older than `123bcb52`.

## Method

A harness ran the real query stream through the planner, executor and dispatcher, against all members in the same process. It logged the reason for each subquery, and printed the goals at single peers.
Counts repeat. Times are thread CPU time at a load of 60 to 130 on 32 threads, and are compared only side by side. `regional` was first read after its first run at 800 peers had been attempted.

## Subqueries

| Cause | Change | Assembled subqueries an answer; answers with one |
| --- | --- | --- |
| `irregular` 112: a natural key joins by value, and an `ONLY` rule gives it a prefix. That makes `a.mark = 'X ' \|\| b.mark` at 119 members, and records follow only equijoins. | The factor omits that part, if the member's summary has no value with the prefix (`JoinPrecondition`). | 15.0, 58% before; 0.65, 6% after (queries 401 to 1,200) |
| `varied` 3, live: 54 members publish a view, so nothing of theirs was cached or filtered. | An SQLite view is volatile only if its bytecode opens a virtual table, or calls a date, time or nondeterministic function. | 27.2, 94% before; 2.9, 15% after (queries 301 to 900) |

Nearly all that remained were fetches beyond their row limit. With table copies, `irregular` 112 had none after 1,000 queries of 15 askers. `regional` 5 at 400 peers had 0.2 an answer, and a record plan for each member.

A join path with a computed key would also serve `UPPER` and `CAST`, and prefixes that do match. It was not built: it changes the fetch, its codec, the filters and the test of a commit, and no network has needed it.

## Searches

Rewritings a query, over queries 1,001 to 1,500 of `irregular`, were 1,900 on seed 1, 2,900 on 23, 4,600 on 112 and 5,700 on 7. On the last two, over half of the goals descend from a self-join on a key.
A round trip through a layout with child tables makes one, such as `letter a LEFT JOIN letter b ON b.id = a.id`. It does not contain the plain goal, because the key can be NULL, so both spread through the network.

| Change | Rewritings for a root goal, each change by itself |
| --- | --- |
| A period that was cast to a day equals its bounds, and a day or year has both (`PeriodFacts`) | `regional` 8: 6,456 to 4,430, and its largest search 101,248 to 34,053, with the removed rule below |
| Several goals together contain one if each of its codes is in one of them (`UnionContainment`) | `regional` 8: 4,470 to 3,628. `irregular` 112: 7,629 to 7,196. `hard` 165: none, at a cost within the noise. |

| Idea | Result |
| --- | --- |
| A period cannot be both a day and a year | 1% fewer rewritings, but it moved members from `covered` to `excluded`. Removed. |
| A better search order | Superseded goals make only 11% (seed 112) and 18% (seed 7) of the rewritings, which bounds the gain. Not built. |
| Removing the self-joins | Not exact: an `ONLY` rule beside a relayed one writes two rows with one key, and the join mixes their cells. |
| Another anchor for the largest searches of `hard` | A wrong guess. The twelve largest had the letter as their anchor, and the printed goals differed in what they had lost. |

Under `SET KEYS BY ROW`, some of those natural keys get clause 4, because a mapping also copies their expression to a column that it fills in other ways. Joining them by row would remove the self-joins, but would change answers.

## The last step

With projected plans, record plans took 32% of the query threads' time on `irregular` 112. A hub's goals were projected again for the `ONLY` edge to each neighbour.
A query now keeps those of nodes with six or more edges, and prefetches their transfers. One member's plan took 139 µs instead of 184. The rest is flat: cache misses, and first unfoldings, which are a quarter.

## Checks

Rows, covered and excluded members had equal digests before and after: 1,200 queries of `irregular` 112 for the prefix, and 800 of `varied` 3 for the views.
For both changes of the search, so had 1,200 of `regional` 5 and 600 of `irregular` 112.
