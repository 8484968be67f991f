# Publishes that follow the change

## Problem

A refresh [copied the snapshot's file](snapshot-store.md#diffs) and applied the diff to the copy. Changing one row of 8.6 GB so wrote 19 GB, at the owner and at each mirror.
The targets were writes of under 5% of the database, and a first publish three times faster within 1 GiB.

The generator hid such costs: its filler had twelve topics and at most 460,000 surnames. From the 64,000th letter on, names and title words now follow Zipf distributions. A database of 0.73 GB has 800,000 names.
Smaller databases are unchanged, and the benchmark's queries still match no filler, so that their expected answers stay independent of the size.

## Options

| Option | Verdict |
| --- | --- |
| Keep the retired file as a spare, and apply the next diff to it | The first refresh still copies, and the disk always holds two files. |
| Change the file in place, with an undo file for the old snapshot | A crash before the commit must roll back, and running readers must switch. |
| Segments of rows, with deletion marks | Every probe would read several files, and a withdrawal would still have to rewrite one. |
| Reflinks | ext4 has none. |
| **An overlay of changed pages, merged later** | Chosen. Snapshots were already read through a VFS of our own. |

## Design

SQLite writes the changes into a sparse file of the same size, and the VFS reads all other pages from the base. The overlay has all checksums and a bitmap of its pages. `ID.db.base` is a hard link to the complete file.
An overlay of an overlay starts as a copy of it, so a read never follows a chain.

A merge writes an overlay's pages and trailer into the base file, syncs it, and renames the link over the overlay. That one step removes both names.

| Rule | Without it |
| --- | --- |
| No snapshot has the base file as its complete file, and its deletion is synced first. | That snapshot gets the rows of the next. |
| Each other overlay on that file has its own copy of every page that the merge changes. | The same, for the attempt of a publish that was not committed. |
| No deleted snapshot is still open, and no overlay is being built. | A transfer reads pages of two states, whose checksums both match. |
| The link count equals the number of users. Otherwise the overlay becomes a copy. | A backup that consists of hard links changes. |
| Every build scrubs the pages that it wrote, also without a deletion. A file of an earlier revision is copied once. | An overlay deletes a row, and an untouched page keeps a stale copy of it. |

The overlay stays valid during its merge, so a crash or a full disk only repeats that.

**A wrong proof.** At first a new overlay copied only the pages in which its predecessor differed from the base file. But a publish can restore a page, which the next overlay then read from the base file, and that blocked the merge of an earlier overlay.
With a publish every 25 s, 35 of 48 owners kept a deleted snapshot's rows. A new overlay now holds each page that any overlay on its base file would merge. So the oldest can always be merged, also after a failed publish. Then all 20 owners and their mirrors had merged, after 99 publishes with restarts and checked answers.

Two further writes did not follow the change:

- **The word index was rewritten whenever a word vanished,** because FTS5 keeps prefixes of words as separator keys. Such a key is now replaced by the next remaining word. The rewrite remains for the case that this word is on a later page.
- **The row hashes were in mapped temporary files:** 466 MB of the 478 MB that the first overlay run wrote. Up to 512 MiB, or the heap's limit, they are now in native memory.

## Results

0.73 GB of SQLite with 8.3 million rows, on one thread with C1 only. Old and new ran at the same time on a shared machine, once. Bytes are those of write calls, and include the merge.

| Publish | ece584dc | Now |
| --- | --- | --- |
| First | 102 s, 2.7 GB | 78 s, 2.0 GB |
| After a change of one row | 23 s, 1,607 MB | 20 s, 13 MB, or 1.7% of the database |
| After a change of 0.1% of the rows | 30 s, 1,989 MB | 32 s, 710 MB |

The peak resident set was 410 to 440 MiB in all. A mirror runs the same routine, and was not measured. Nor was a larger source.

[A later design](snapshot-bulk-load.md) took up these limits:

- **Scattered changes still write much.** 8,300 rows touched a third of the pages, since each column has a B-tree. From one changed row for eight pages on, the file is therefore copied.
- **The time of a refresh is the export,** at 2.4 µs a row.
- **The first publish is 1.3 times faster, not 3.** Tokenizing ASCII without strings took the word index from 42% of the old time to 30% of the new, and batches took the inserts from 17% to 14%.
  SQLite's own share is now 43%, which alone is a third of the old time. Reaching the target needs fewer indexes or more cores.
- **1 GiB is not shown.** The bound on the export's hashes fell from 40 to 20 million. But a table without a key needs a second set, which has no bound and is a mapped file when large.

A throwaway loop published small changes to a snapshot of 16 MB, and was killed at a random time 30 times, 13 of them with overlays present. Each restart found the acknowledged snapshot, and all files had the rows of their id.
With 0 to 1.5 MB free, 27 publishes failed, left no file, and kept the snapshot. No run filled the disk during a merge, or dropped unsynced writes; `OverlayTest` tears a merge by hand.
