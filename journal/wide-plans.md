# Wide plans

Deleted with the [factor planner](factor-planner.md); last in 147c370.

## Problem

A tenth of the benchmark's queries have a shape that no cache has seen, so the overall p99 is the 90th percentile of those.
Each cost a search of about 6,500 rewritings, and the collector then copied its goals into the old generation for a repair
that never came. Coordinators took 19 to 23 ms of CPU a query.

All figures are single runs of `PlannerBenchmark` at 800 peers, on a machine whose other cores were busy. Counts are
exact, and times vary by about 30%.

## Fewer rewritings

Printing the goals kept at five peers showed that many differed only in `title IS NOT NULL` on an optional title. Such a
test changes no row, since a match that shows NULL equals no match. Some paths add it and others do not, so three optional
fields gave up to eight goals. `NullTests` removes it. Alone, on network seed 1:

| Query | Rewritings before | After | Goals in a subquery before | After |
| --- | --- | --- | --- | --- |
| By person | 6,572 | 5,112 | 1.35 | 1.05 |
| Never-seen shape | 6,529 | 5,290 | 1.25 | 1.11 |

The median new shape went from 85 to 60 ms, and the 90th percentile from 154 to 92 ms. No search can go below one rewriting
for each of the 3,200 mappings, so the goal of 25 ms needed a design without a search.

## Options

| Option | Estimate | Verdict |
| --- | --- | --- |
| Memoize each step up to a renaming of tables, columns and codes | A third of the unfoldings | Not built. It gains only while layouts come from a few families. |
| Search on several threads | The same CPU | Not built. It gains nothing on a one-core machine. |
| Send the wide subqueries as they are, and project the rows | No planning at all | Not built. Members would run joins that nobody asked for, and a `DISTINCT` over one column could reach the row limit. |
| **Project the wide plan's subqueries at the coordinator** | 800 small steps | Built. Peers, dispatch and coverage see what a search would have given them. |

## Design

The widest table of a root goal is its center, and the rest are branches. Each asker and center has one wide goal with all
branches asked for so far. The code that builds it is a heuristic, and nothing rests on it: a projection is used only if
containment holds in both directions between it and the root goal. A wide goal that meets a rewriting limit or a
network-scoped mapping is given up for ten minutes, and its queries are searched as before.

25 askers in 250 s of the mix, seed 1:

| Wide goal | Searches | Rewritings in each |
| --- | --- | --- |
| All shared columns of all its tables, every branch optional | 34 | 10,141 |
| Unasked columns only of required tables; a value that every query required stays required | 39 | 6,882 |

The two changes were not measured apart. The first row's wrong guess was that an unused column is free. The recipient's
identifier is lost on most paths, so the goals that kept it flooded the network once more. And a goal with no required
join lacks `id IS NOT NULL`, so no other goal contains it. Required values of the central table saved 2% of the rewritings and
cost extra searches, so only those of branches stay.

## Result

One coordinator's share of the mix, with an edit every 30 s, on seed 2:

| Minute | All queries: mean | p99 | Never-seen shapes: median | 90th percentile |
| --- | --- | --- | --- | --- |
| 1, in a cold JVM | 12.8 ms | 242 ms | 8.5 ms | 20 ms |
| 2 | 2.3 ms | 15 ms | 8.3 ms | 12 ms |
| 4 | 1.5 ms | 11 ms | 6.7 ms | 11 ms |
| Without wide plans, warm | | | 63 ms | 90 ms |

In those runs an asker's first query waited for its wide search, 80 to 350 ms, where it used to replay another asker's memo
in 8 ms. Wide plans share no memo, because askers number their columns differently and have different code lists. On 800
real peers beside other work, that design refused queries for 80 s after a cold start (commit 0d1ac0e).

So the wide search moved to a background thread that uses at most half a core. It starts after a center's second miss,
the most missed center first, and queries are searched directly until it ends. The next cold start refused queries for under
20 s, though with less other work on the machine and with faster peers.

An edit now costs one repair for each asker, where it cost one for each shape.

## Pruning and repair, each alone

The by-person query on seed 2. Enumeration follows only the paths that repeat no peer, which is not even complete.

| Peers | Rewritings with pruning | By path enumeration |
| --- | --- | --- |
| 12 | 92 | 1,895 in 9 ms |
| 20 | 164 | 19,447 in 157 ms |
| 30 | 234 | 1,432,283 in 8.7 s |
| 800 | 5,294 | Unfinished after 1,758,310 in 10 s |

After an edit, a repair takes a median of 3.9 ms, and a search with an empty memo 67 ms.
