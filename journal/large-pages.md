# Pages and counts at a member of 2 GB

## Problem

The target was a first page, its total and its counts in 300 ms, for a word with 100,000 hits in the network. A query for millions of rows was to end quickly with `row_limit`.
**Most pages now meet it. Counts meet it only up to about 10,000 hits at one member, or 25,000 if they need no join.**

## Method

One `hard` member had 4.8 million letters, 8.7 million senders and recipients, and a snapshot of 3.2 GB in the page cache. The subqueries that a cluster had sent it were replayed on one core,
with C1 only and a heap of 512 MB. Old and new ran at the same time, on a machine with a load average of about 100, and returned equal rows. A cold cache was not measured.

| CPU ms, second run | Hits | 79932dea | Now | Cause of the difference |
| --- | --- | --- | --- | --- |
| First page of a decade, by date | 244,000 | 3 | 4 | |
| The same, by title | 244,000 | 2,814 | 14 | 1 |
| First page of a given name, by date | 180,000 | 7,038 | 43 | 1, 3 |
| First page of a title word, by date: 17 rows; 64 rows | 71,000 | 781; 175 | 94; 200 | 1, 3 |
| First page of a surname whose letters are all late, by date | 16,000 | Over 24,000 | 1,057 | 2 |
| The same, by title | 16,000 | 935 | 975 | |
| Count of that surname by year | 16,000 | 596 | 644 | |
| Count of the given name | 180,000 | 5,966 | 6,553 | |
| Count of the title word by year | 71,000 | 1,054 | 934 | 4 |
| Count of a decade | 244,000 | 3,047 | 2,147 | 4 |
| All rows of a century, until `row_limit` | 2 million | 12,284, and so a `timeout` | 726 with the default timeout | 5 |

The four rows for pages of words are from a later run than their old figures.

## Changes

1. **Counting index entries.** A page reads a sample in the order of its sort key, and then all rows up to the sample's last. That range lost to the filter whenever it exceeded a trial of 64 KB.
   `PathCounter` now advances the indexes of all filters in step, without reading rows, until one ends.
2. **A bounded sample.** It read the whole index of dates until the surname's first letter. It now stops at an eighth of the filter's entries, which are counted as it goes.
3. **The word index as a join.** `rowid IN (...)` copied all hits to a temporary table before the first row.
4. **Cheaper rows.** A record's cell reads only its key, Latin text is spelled through a table, page checksums are kept in memory, and SQLite's cache grows with the file.
5. **A forecast of the row limit.** After an eighth of its time, a request for all rows extrapolates from its start rows. It stops if it would need twice both the limit and the time.
   With a longer timeout it runs to the limit, so a wrong forecast cannot make an answer unobtainable.

`TreeJoin` no longer hands a goal with many rows to `BlockJoin`, which began again from the first row. That made a probe of 4,096 rows take 128 ms for 393, and the count of 180,000 about a tenth longer.

## Why counts miss the target

A hit costs 10 to 13 µs in one table, and about 35 µs with a join. It needs up to three random pages, which are 40% of the time with their copies and checksums. SQLite itself is a quarter.
C2 made the counts 1.7 times faster. So no tuning of this path reaches 3 µs a hit.

That needs a count that reads no row: the word index's row ids, an array from each to its letter, and an array of each letter's year or kind. It must also prove that the word index is exact for the pattern,
and that each row is a record of its own. By estimate, the arrays take 25 s to build after each publish. It was not built.
