# Copies, background work and counts at a member of 2 GB

## Problem

[On 200 small machines](engine-on-machines.md), a mirror's first copy ran at 1.4 MB/s, and background work made subqueries time out. [A count](large-pages.md) took 10 to 35 µs for each hit.

## Method

The member is `labach` of `generate --peers 10 --seed 1 --size 2GB --profile hard`: 5 million letters, and a snapshot of 3.3 GB in the page cache. It ran on one core with a heap of 512 MB and C2,
beside nine members of 10 MB. The machine's load average was 60 to 140. "Before" is 520b8552. Figures are single runs unless a range is given. No member of 10 GB was run, and no cold page cache.

## The transfer window

`bench/link-proxy.js` delayed the owner's replies by 40 ms, and two mirrors copied at once.

| Bytes of rows for each mirror | Before | Now |
| --- | --- | --- |
| No queries | 1.3 to 3 MB/s | 12.7 MB/s, with the owner's core at 100% |

The window took the owner's time to read and compress a chunk for a queue on the link, and shrank at each late chunk. A reply now ends with that time, which an earlier release ignores. The window shrinks only from the fourth late chunk in a row.
These two changes were not measured apart. A second mirror also reuses the first one's byte count, which saves a scan.

| Link, with the new window | Used | A lookup at the owner: p50, p90 |
| --- | --- | --- |
| 40 ms, after the copies | | 49, 56 ms |
| 40 ms, no limit | The owner's core | 57, 73 ms |
| 100 Mbit/s | 30% | 56, 69 ms |
| 10 Mbit/s | 60% | 60, 91 ms |

So the window errs on the side of the queries. One core sends 25 MB/s of rows, so two copies of 40 GB would take over half an hour, before each mirror builds its file.

## Background work

| Option | Verdict |
| --- | --- |
| `nice` for the thread | Not built. A thread cannot undo it, the threads that it starts inherit it, and it would also yield to every other process of a shared host. |
| A fixed share of the core | Not built. It slows an idle member's publish. |
| **Pause while subqueries occupy all cores of the process, except for 20 of each 100 ms** | Chosen: `SubqueryPriority`. With more cores than running subqueries it does nothing. |

An open loop sent 35 queries a second, with a timeout of 2 s, which took 58 to 69% of the core. The member published one changed row meanwhile. Three alternated runs of 871 queries:

| | Failed | p50, ms | p99, ms | The publish, s |
| --- | --- | --- | --- | --- |
| Before | 383, 460, 326 | 973 to 1,189 | The timeout | 50, 49, 46 |
| Now | 0, 0, 0 | 116 to 329 | 561 to 1,075 | 48, 50, 59 |

Without a publish the p99 was 315 to 604 ms. The builds of filters and of a mirror's copy have the same pauses, and were not measured alone. The garbage collector and the compiler do not pause.

**A saturated member still fails.** At 40 queries a second, just after a restart, with a publish and two copies starting, 56 and 65% timed out, against 83 and 78% before.

## Filter files

A coordinator's files now take at most as much of the disk as they leave available. From half of that limit on, it fetches only the filters that its own queries have lacked, and evicts those that no query has used for 10 to 20 minutes.
Evicting alone would have repeated the downloads, since a replica lists the filters of all coordinators. `FilterDirectoryTest` has the limit and an eviction. The timer has no test, and nothing was measured at scale.

## Counts and pages

| Option | Verdict |
| --- | --- |
| `GROUP BY` in SQLite | Not built. It still reads a random page for each hit, which was 40% of the time, and SQLite a further quarter. The conversions would need a second implementation. |
| A second evaluator on columns | Not built. It would repeat the meaning of optional parts and lost columns. |
| **Arrays by row id that divide the hits into classes, and the ordinary joins for one record of each class** | Chosen. |

A `RowArray` has 4 bytes for each row: the code of a cell, or the id of the row that a key references. A snapshot of 100,000 rows or more builds one in the background when a subquery first lacks it, and a publish rebuilds those in use. The file's format is unchanged.

| Step | Class | Why the result is the same |
| --- | --- | --- |
| The joins run until they have read 512 rows, and one more for each 8,192 of the largest table. | `ArrayEvaluation` | Small results never leave the ordinary path. |
| The atoms form a tree of joins by keys. | `KeyTree` | The build of an array verifies that the key is unique. Other subqueries keep their joins. |
| An index gives candidate row ids, and the arrays lead from them to the anchor. | `AnchorRows` | They are a superset. The word index is exact for `MATCH`, except for the rows with a word that is too long for it, which are read. |
| A count lists all that any goal tests or groups by. Anchor rows that agree in that, also in the rows that join them, are one class. | `CountObservations`, `RowClassifier`, `ClassCount` | Each anchor row is one record, which an array verifies too. |
| A page sorts the candidates by the arrays of its first sort key, and joins them until the page is full. | `SortedPage` | No later candidate has an earlier value. |

| Warm, over HTTP, in ms; three askers | Hits | Before | Now |
| --- | --- | --- | --- |
| Count of a title word, in all or by year, kind or archive | 16,000 | 203 to 307 | 17 to 60 |
| The same | 124,000 | 1,012 to 1,275 | 37 to 73 |
| Count of a sender's given name, with a join | 198,000 | 4,596 to 5,727 | 142 to 273 |
| Count of a decade | 263,000 | 2,628 to 4,336 | 86 to 104 |
| First page of a title word by date | 16,000 | 645 to 650 | 38 to 82 |
| The same | 124,000 | 158 to 173 | 112 to 123 |
| First page of the given name | 198,000 | 258 to 502 | 197 to 292 |

The old ranges omit the first runs, which shared the core with the builds of filters and took up to 2.7 times as long. All 90 answers were equal.

Ten members of 250 MB with ten different layouts, and C1, shared eight cores. Their 56 answers, 13 of them without hits, equalled those of the same members when live.

| Ten members | Hits | ms |
| --- | --- | --- |
| One count or page of a title word | 154,000 | 147 to 406 |
| A page, its total and three counts at once, median of 7 | 154,000 | 634 |
| One count of a given name | 257,000 | 679 to 1,257 |

**So single counts mostly meet the target of 300 ms, and the five queries of a search together do not.** Each repeats the probe of the word index, and a count by year converts each distinct date again.
A name count took 100 ms of CPU time at the fastest member, and 400 at the slowest. The probable cause is that a converted or concatenated name is still read from each row; it was not profiled.

**After a restart, the arrays were ready after 28 s, and those of the join 37 s later,** while counts that timed out kept the core busy. A mirror builds its own on demand.

The wrong guess was that counts were the whole gap: once they were fast, the page of a word with 16,000 hits was the slowest request. Its sample had given up, and it read every hit.

`RowArraysTest` compares random counts and pages with the source's, before and after the arrays exist. It failed for each of three deliberate faults: trusting the word index for long words, dropping a page's ties, and ignoring a repeated record key.

## Scattered changes

Not changed. [The earlier analysis](snapshot-bulk-load.md#what-a-scattered-change-writes) holds: erasing a withdrawn value from its row and its index already writes 5.6%, so the target of 5% needs another file format, or a later erasure.

## Faults

`InterruptedPublishClusterTest` kills the owner and the mirror once a publish has created a given file, and limits the size of their files so that a build fails midway. Each answer must be one whole published state.
It does not drop unsynced writes, and does not force a kill or a full disk into a merge, which `OverlayTest` tears by hand.
