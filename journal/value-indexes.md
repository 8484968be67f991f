# Indexes of converted values

## Problem

On [`varied`](fourth-network.md), filters on dates were 13% of the requests and two thirds of the members' evaluation time. A conversion without a preimage scanned the table, up to three times
on different threads. Each hand-written preimage had fixed one conversion, and the next network would bring others.

## Options

| Option | Outcome |
| --- | --- |
| More preimages | Rejected: `04.03.1780/1795` shows that some conversions have none that an index serves. |
| An SQLite index on each conversion, in the snapshot's file | Rejected on paper. The conversions depend on the askers, so a publish does not know them, and mirrors' files would differ. Live members would get nothing. |
| One index of "the period that the cell denotes" | Rejected on paper: only the mapping says how to read `04.03.1790`, and it would serve neither a sort nor `LIKE`. |
| A code for each row and column, as in a column store | Not built. It would let two indexes test one row, but needs dense row ids. Indexing the tuple of both columns does the same. |
| **The distinct tuples of the stored columns with their row ids, and for each conversion the order of the tuples** | Chosen. The scan and the row ids are shared by all conversions. A new one costs one evaluation for each distinct tuple. |

A search intersects one bit set of tuples for each filter, so it knows its exact row count before it reads a row. A page reads the tuples in the order of its sort key.
A constant of the goal, such as an attribute's code, restricts the indexed rows, so an attribute-value table does not index its titles as dates.

A build may outlast the deadline of its search. A publish builds the indexes that the previous snapshot has needed before it commits, but a mirror and a restarted member build them at the first search.
After a commit, a live member scans the columns again, and keeps the conversions' orders if the distinct tuples are the same. A build of over 0.5 s is not repeated for five times its duration.
Updating the row ids by differences was not built.

## Measurements

The 22,380 requests that a cluster of 48 `varied` peers (seed 3) had sent were replayed on their snapshots, in one JVM with C1 only. Old and new ran at the same time on 8 shared cores, and all results were equal.

| CPU µs for a request | Requests | 79932dea | With the indexes |
| --- | --- | --- | --- |
| A range or period, first round with all builds | 2,758 | 10,551 | 1,517 |
| The same, second round | 2,758 | 8,616 | 687 |
| A value | 13,017 | 192 | 186 |
| A word | 5,977 | 748 | 758 |

Two clusters of these 48 peers ran at once, at 25 queries a second. In the last 15 of 45 s, the members' event loops and evaluators took 2,308 µs a request at 79932dea, and about 850 µs at ab9f88eb.
That includes the [later changes](member-fetch.md#a-second-pass) and a few of other parts.

On a [member of 2 GB](large-pages.md) with 4.8 million letters, a page of 50 was filtered with `LIKE` on a date that is converted to `dd.mm.yyyy`, and sorted by it. The heap had 24 MB afterwards.

| One core, C1 only | CPU ms |
| --- | --- |
| 79932dea | 32,410 |
| The first search, which builds both indexes | 8,970 |
| Later searches, which test the pattern on every distinct date | 86 to 140 |
| The first search with a further conversion | 514 |

## Limits

- Database servers, views and `WITHOUT ROWID` tables get no such index. Neither does a column whose distinct cells exceed a fifteenth of the heap, such as a large member's titles.
- An attribute-value table is restricted only by a constant on its own row. If a join names the attribute, all values are indexed, which exceeds that limit at a large member.
- A live view is still scanned. On 48 live `varied` peers, word searches that scan were 30% of all evaluation, at 13,000 rows and 90 ms a subquery. Nine tenths of that time was at one member that publishes a view.
  The wrong guess was a join without an index: serving such joins from a value index changed nothing there, and was dropped.
