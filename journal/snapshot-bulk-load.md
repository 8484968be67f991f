# Loading a snapshot without SQL

## Problem

The first publish of 8.6 GB took 27 minutes and 2.7 GiB at 597893b4. The targets were a third of the time within 1 GiB, and a refresh that writes under 5% of the database
in one scan. After [overlays](snapshot-overlays.md), three things were left:

- SQLite built the file: 16 of the 28 s that 207 MB took.
- A table of over 20 million rows was spilled to disk in each refresh, and one without a key needed an unbounded second set of hashes.
- A changed row was deleted and inserted under a new id, so each of its index entries and words moved.

All times are CPU seconds on one core of a virtual machine with a load average of 60 to 150, on which equal runs differ by 20%. Compared builds ran at the same time.
The source is `generate --peers 10 --seed 1 --only labach`: letters with nine columns, and their names in a table without a key. 1 GB has 6.8 million rows.

## Roofline of a first publish

| For 207 MB under C1 | 79932dea | Now | What bounds it |
| --- | --- | --- | --- |
| Read 8.2 million cells | 2.5 s | 2.5 s | Two JNI calls for each cell. The driver exports no other interface. |
| Convert, pack, hash and compare the rows | 3.5 s | 3.3 s | Texts become strings and bytes again. |
| Write the rows | 3.1 s | 1.8 s | |
| Word index, about 14 million words | 8.0 s | 3.8 s | One hash lookup for each word |
| 13 B-trees, 7.7 million entries | 5.0 s | 4.4 s | One lookup for each cell, and a sort of the distinct values |
| Summary | 3.7 s | 4.0 s | It stops growing at about 9 s. |

The last two index lines share a sorter, so their split is an estimate. The disk is no limit: 700 MB are written. The scan alone is a tenth of the release's time. With 50 ns for each of
22 million keys and a copy of each byte in each stage, about 7 s is the floor of this design. The profile is now flat, with no method above 9%.

## Options for the build

| Option | Result |
| --- | --- |
| Fewer indexes | Not built. A mirror's file would depend on the mappings, and a member's own queries would scan. |
| Another engine | Lucene [built more slowly](snapshot-store.md#the-engine), and the evaluator would need a second reader for old files. |
| **Write SQLite's pages and FTS5's segment directly** | Chosen. Both formats are documented and stable, readers are unchanged, and SQLite can check and update the result. |
| Smaller sort runs, to fit the cache | No change: 10.8, 10.5 and 10.5 s with runs of 64, 16 and 6 MiB. The merge takes what the lookups save. |
| wyhash from hash4j for the keys | 3.0 s for all lookups, and 1.9 s with a multiplication for each 8 bytes. C1 has no instruction for `multiplyHigh`. |
| A child process with C2 | Not built. It would need its own protocol for progress, errors and kills. |
| **C2 for a member with a large snapshot** | Chosen. 191 s became 128 s for 2 GB. It costs 7 s of compiling, so a publish of 207 MB gains nothing. The first short queries took 21 ms for 16, and a count of a decade 3.2 s for 4.3. |

SQLite creates the empty tables and indexes. `TableLoader` then reads each row once, and gives its values and words to one `PostingSorter`. That sorts only the distinct keys of a run, so a column
with few values costs a lookup for each row. Decimal columns and texts over 16 KiB are still indexed by SQL. A change of over 4% of the rows loads a new file too, which replaced
`DROP INDEX`, the rebuild by SQL and `VACUUM` (last in 923d4828). Pages keep 96 bytes free, which makes the file 2% larger, so that an edit splits none.

The wrong guess was that the load would take 5 s. Under C1 each small call and array copy costs 5 to 10 ns, and it took 11 s at first.

## The diff

A scan mostly repeats the order of the previous one. `RowMatcher` therefore looks for each row among the 750 hashes around the last match, and otherwise in 32 MiB of anchors: all rows of a table of up to
2.9 million, else a sample and the last 1.4 million. Only the rows that it misses are spooled, and compared exactly in partitions. Equal rows without a key are found there too, so only repetitions are counted in memory.

If a large table comes in another order, all of it is spooled, as before. So are rows that an earlier publish moved, beyond those 1.4 million. A Bloom filter of the base was no option: a false positive would lose a new row.

## What a scattered change writes

`TableUpdater` gives an inserted row the id of a deleted one with the same key, or with all cells but one equal, and writes only what differs. The diff's format is unchanged, so it also pairs the rows of an old owner.

| One text changed in 0.1% of the rows, 1,420 | Pages |
| --- | --- |
| Rows | 1,420 |
| Their hashes | 1,420 |
| The changed columns' indexes | 1,502 |
| Word indexes | 11 |
| Summary: replaced whole, and updated in place | 2,117 and 840 |

That is three pages for each row. The overlay and its merge each write them, so the writes are 18% of the source, or 21% with a large summary, and **the target of 5% is missed.** At 146 bytes of source for each row, it allows 1.8 pages
for each changed row. A withdrawn value must be erased from its row's page and from its index, which are two pages, or 5.6%.

| Further option | Would write | Why not |
| --- | --- | --- |
| An overlay of byte ranges | 9% | Each rule of the merge would need a new proof, for a result that still misses. |
| That, and a log of changed hashes | 6% | An earlier release would take the stale hashes for a base. |
| A small file of changes, with erasure at a later compaction | Under 1% | A withdrawn row would stay on disk for hours. The promise is 10 minutes. |

## Results

A running peer with a heap of 512 MB, in single runs. Bytes are those of write calls, with the merge. The page cache was not limited.

| First publish | CPU | Written | Peak resident set |
| --- | --- | --- | --- |
| 2 GB, 597893b4, C1 | 391 s | 8.6 GB | 761 MiB |
| 2 GB, 79932dea, C1 | 310 s | 7.3 GB | 786 MiB |
| 2 GB, now, C1 | 191 s | 6.9 GB | 255 MiB |
| 2 GB, now, C2, in two later runs | 128 and 118 s | 6.9 GB | 271 MiB, and 627 with a young generation of 4 MB |
| 10 GB, now, C2 | 547 s | 33.7 GB | 441 MiB |

So the code gains a factor of 2.0 over the release, and with C2 of 3.1 to 3.3. The release was not measured with C2. The first publish from a database server has only the first gain, since its size is unknown at the start.

| Refresh | 0.2 GB | 2 GB | 10 GB |
| --- | --- | --- | --- |
| One row | 7 s, 0.8 MB | 34 s, 6.7 MB | 165 s, 33 MB |
| 0.1% of the rows | 9 s, 44 MB | 45 s, 368 MB | 231 s, 1,825 MB |
| Its diff, before compression | 0.15 MB | 1.5 MB | 7.5 MB |

A mirror of the first wrote 0.8 and 44 MB too.

## Check

`RandomPublishTest` has SQLite's `integrity_check` and the word index's verification examine loaded and updated files, with cells around each size at which a page overflows. A snapshot of 207 MB had the same id
from the old and the new build. One that 597893b4 wrote gave checked answers, and took a change of one row, as a copy, and then a scattered one.

A throwaway script published 70 random changes of 150,000 rows among three processes, with a mirror. It killed the owner in 21 and the mirror in 10, and left their disk at most 40 MB in 39. Of these publishes 23 were acknowledged.
Each later answer was that of the last acknowledged state or of an interrupted publish. At the end no file had a withdrawn title. No run dropped unsynced writes.
