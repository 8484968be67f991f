# Departures, broken rules and suspensions

## Problem

In a trial with 70 members, a dead hub made answers `partial` with 67 members' rows. Expelling it made them `complete` with 30, and
nothing warned. One renamed column disabled every rule of eight neighbours' mappings. Only its target could remove a wrong mapping.

The options below were compared by reading the code. Only the chosen ones were built, and none was timed.

## A departed member

| Option | Verdict |
| --- | --- |
| Compose the mappings through the hub into direct ones | Rejected: one mapping for each pair of neighbours, and compositions with keys leave the SQL subset. |
| Answer its subqueries with no rows in the dispatcher | Rejected: it would be listed as covered, and each dispatcher and the chase would need the case. |
| A layout without a member | Chosen. It needs no new kind of revision. The planner drops the peer's subquery once for each plan, and the search is unchanged. |

The view also marks it unreadable, which covers a query that names an earlier version and the samples of `mapping check`.

"Cut off" is directed reachability between the remaining members. An undirected articulation point would miss every member of a one-way ring. A search
from each source for each peer is cubic, so the search runs once for each strongly connected component.

## A broken rule

The first idea was to drop the rule and keep the rest. That is unsound: a key's clause depends on all its rules. Without the parent rule, the other
rules of clause 2 fall to clause 4, and pair the sender of one letter in Box 7 with the date of another.

| Option | Verdict |
| --- | --- |
| Classify the keys under the last layout that fitted | Exact, but compaction drops that layout, and column indexes differ between the two. Rejected. |
| Break every rule that shares a label | Rejected: nearly all rules share `MAKE_KEY('letter', l.id)`, whose clause the other rules do not change. |
| Break the rules whose key is made from shared columns of a table that the broken rule reads | Chosen. A broken rule cannot be bound, so its tokens stand in for its tables and labels. That errs towards breaking. |

The mapping keeps a second edge without a transition. The search records a gap there only if the goal reads a table that a broken rule writes.
Graphs without broken rules never reach that test.

## Telling the owner

An ordinary member holds no graph. Compiling its own mappings for each scrape would load the SQL parser into every small heap, and a read at the voters
would make `/metrics` depend on them. The leader already compiles each new layout, so it records the problem in the same version, and the owner's long poll
carries the list. The cost is that a mapping which broke before this record existed is missing until its layouts next change.

A suspected mapping is not recorded in the log: a refused edit would then make a version, and drop every cached plan. The leader sends the owner one
request instead, which an owner that is down misses.

## Suspension

A suspension is a revision of the mapping itself, with its text and a reason. History, `If-Match` and compaction then need no further case. A separate key
would have let a `PUT` with an old `If-Match` end a suspension that its author had not seen.

`mapping apply` does not use `POST /v1/mappings`, which loads files as written for `cluster up` and skips the refusals. It sends only changed files,
so a scheduled run does not end a suspension.

An answer names a row's sources and each source's paths, but not the row's own path. That would need a tag on each row of each subquery, on the query path.
