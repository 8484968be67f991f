# Reads without a majority of the voters

## Problem

With three of five voters down, or in a partitioned site, every query got 503, even for the asker's own catalog. The contract adds `max_staleness_ms`, under which an answer may use an older version but never a withdrawn row.

## Options

These were weighed by argument, and only the last was built.

| Option | Finding |
| --- | --- |
| Leases | One that outlasts an outage blocks edits for as long. |
| Return the speculative answer | The record cache and the mirrors can hold rows that an owner withdrew on the other side of the partition. |
| Ask only owners, without caches | It needs a second mode in all of dispatch, and is not enough: an owner keeps its previous snapshot for running queries, and code rows come from the graph. |
| Check the sources of the finished answer | A failed check means a second run, and rows that only passed through a member's code table have no source. |
| **Ask each member first, and treat the others as departed** | Dispatch and caches stay as they are. A query for an earlier version already removes the rows and code rows of departed members. |

A snapshot member answers from its log of publishes, which it writes before it sends a commit. So it also refuses after a restart, and while a publish is undecided. A live member compares its code rows, and its other rows are read as usual.

Each stale query sends one small request to every member. Sharing a check among concurrent queries would be safe, and was not built.

A coordinator that had no query would have no confirmation when an outage begins, so coordinators confirm every 5 s. The limit of a day bounds how long a member that was expelled beyond the partition can search.

## Checks

`RoleOutageTest` fills the coordinator's cache and pauses it. A member then withdraws its row, the only voter is killed, and the coordinator resumes. A plain query gets 503. One with `max_staleness_ms` has the rows of the three
other running members, and lists the withdrawing one as unreachable although its mirror runs. The removal of code rows and a real partition have no test on this path.
