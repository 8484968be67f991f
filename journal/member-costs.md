# What members cost once their tables are copied

## Problem

At 800 peers and 400 queries a second, live members of `varied` took 54 ms of CPU time a query, and snapshots of `irregular` 23 ms. Copies of small tables at the coordinator then removed nearly all fetches.
This entry is about the rest.

## Method

Clusters of 64 peers ran on 8 shared cores, at a load average of 60 to 170, with `varied` (seed 3), `irregular` (12) and `regional` (4). The figures are the ordinary members' thread CPU times from `/proc`,
the coordinators' counters, and samples of async-profiler. Each is from one run. The live runs were overloaded for their first 20 to 60 s, so trust the counts more than the times.
JVM options were compared side by side, on equal shares of one cluster's members. No cluster of 800 was run for this entry.

Five of the 64 live members published a view. They got every query as an assembled subquery, and scanned for words. That was the largest cost, and `7d3037c6` removed it.

## The first summary of a live member

A coordinator starts before its members. Its prefetch failed, and it asked again only after 24 subqueries to that member. So a cold network got each of its first queries at every member.
The prefetch is now repeated, at intervals that grow to 5 s, until the member has a summary.

In the first 20 s of load, the coordinator assembled 2,800 and 3,450 subqueries before. In three runs after, it assembled 84 to 540. Those also had more commits, or a lower rate.

## Copies after a commit

A commit dropped the copies of its table and of that table's children, even if it changed no copied column. The coordinator scanned them again, rebuilt their indexes, and sent fetches meanwhile.
Each fetch of a word or a date made the member rebuild an index of its own.

`CopyUpdate` now reads only the rows that share a value with a changed row. If none has changed in a copied column, the copy stays with its indexes. New rows are appended, and the indexes are rebuilt.

| One query, at 60 queries and 5 commits a second | Before | After |
| --- | --- | --- |
| Scanned rows | 735 to 757 | 52 to 53 |
| Fetches | 2.3 to 2.4 | 0.4 to 0.5 |
| Assembled subqueries | 1.4 to 2.4 | 0.7 to 1.3 |
| Members' CPU ms: evaluator's thread; collector | 7.0 to 7.9; 2.9 to 4.0 | 1.0 to 2.2; 0.4 to 0.6 |

The ranges are the last two intervals of each run. **These commits are the best case:** they update a column that no query reads, or an unpublished table.
After a deletion, or an update of a copied column, that table is still scanned. A member omits subsumed rows from a small scan, so a lost row can uncover one that the lookup does not find.

The change alone cannot update a copy. It has only 16 bits of each deleted cell, so one update in 65,536 would look like none. It also lacks the record cell of an inserted row.

## The compiler

With the copies, the compiler took a quarter to a half of a member's time in its first two minutes. The low threshold had been chosen when every member ran each subquery.

| CPU ms of the median member, over 100 s from the first query | All | Compiler | Event loop |
| --- | --- | --- | --- |
| `irregular`, snapshots, `CompileThresholdScaling=0.2` | 770 | 288 | 266 |
| **The same with the default of 1** | 665 | 153 | 270 |

| The same over 120 s, `varied`, live | All | Compiler | Event loop | The start |
| --- | --- | --- | --- | --- |
| Scaling 0.2 | 1,650 | 501 | 727 | 3,090 |
| Scaling 2 | 1,525 | 158 | 857 | 3,365 |
| Scaling 2, without the training run's profiles | 2,160 | 383 | 1,216 | 1,600 |
| Scaling 0.75, without eager compilation | 1,950 | 573 | 809 | 1,840 |

Each cell is a sum of medians of intervals of 20 s. A peer on one core keeps the low threshold, on which its warm-up relies. The threshold of 1 was not measured on live members.

**Eager compilation is 40% of a member's start.** It stays, because the first two minutes under load cost 18% more without it. Where the start of a whole cluster matters more,
`--jvm-option ordinary=-XX:-AOTCompileEagerly` turns it off.

## What failed, and what is left

- **Wrong guess: that the training run causes the compilation of the JDK's class generators.** With them excluded there, a member still compiled 255 of their methods, against 265. They are hot in each start.
- **Filters of joins and dates for live members** were not built. A copy answers those lookups exactly. A member that is too large for one is mostly too large for [a scan at each commit](live-commits.md#large-members-gain-nothing-from-it).
- **A query that meets a commit still sends its subquery.** That is about 0.1 to 0.25 s of queries for each commit. Waiting for the next summary would save them, and would delay most queries by the member's scan. It was not built.
- **The checks are now a live member's largest steady cost,** and their profile is [flat](transport.md#direct-calls-after-the-handshake). So is that of the asking member, where HTTP and forwarding take most of a snapshot member's event loop.
