# The snapshot store

## Problem

A live member cannot leave the path of any query, because its writers do not tell us when they commit. So the slowest of 800
members sets every wait, a member that is down makes every answer partial, and each production database takes the network's load
on indexes and collations that we do not control. A snapshot member needs a store that it can fill from any engine, refresh
cheaply, hand to mirrors, and read with the evaluator that we have.

Targets, on one core: a first publish of 2 GB in 6 minutes (goal 2), and a refresh after a 0.1% change in 60 s (goal 20).

## The engine

Throwaway code on 972 MB with 2 million letters, one core, mostly single runs with a warm page cache:

| | SQLite with FTS5 | DuckDB | Lucene 10.6 |
| --- | --- | --- | --- |
| Build without, and with text indexes | 35 s, 1.13 GB; 126 s, 1.44 GB | 84 s, 0.73 GB; none | 217 s, 1.05 GB with them |
| Three-table join, 10 rows | **0.11 ms** | 2.8 ms | 1.5 ms |
| Word; substring | 0.63 ms; 13 ms | none; 319 ms | 4.8 ms; 40 ms |
| Memory above a bare JVM | 18 MB | 191 MB | 21 MB |

We chose SQLite. FTS5's `unicode61` misses ß, ø and ł, so one Java tokenizer folds the text. A file records that tokenizer's
version, which includes the JDK's. Under another version its word index is not used, and the next publish rebuilds it.

## Diffs

The same code measured a change of 0.1% as 0.37 MB of rows, 19 MB of pages, and 41 to 360 MB of content-defined chunks. The driver
lacks SQLite's session extension. So an export writes a row diff, and one routine applies it at the owner and at a mirror. A
first publish is a diff from nothing. That also ends the database's transaction before any index is built: after 34 of 197 s.

| Decision | Alternative | Reason |
| --- | --- | --- |
| One immutable file for each snapshot; a refresh copies it | Apply in place, while an open WAL reader keeps the old state (0.5 s in the throwaway code) | No new connection can open the old state, and a crash before the manifest's commit would lose the acknowledged one. The copy costs 3 GB of disk and a few seconds of system time. |
| A row is identified by its hash; tables are sets | Primary keys | Views and many tables have none. Answers are sets. |
| The id hashes the layout and each table's sum of row hashes | A hash of the sorted rows | A mirror verifies a diff without reading the other rows, and no order matters. |
| XXH3, 126 bits | SHA-256 | For a row of 130 bytes under C1, which ordinary peers run: 0.18 µs against 2.4 µs, or 28 s for each pass over 11.7 million rows. Murmur3 took 0.10 µs, but has known collisions under every seed. Neither resists someone who can write crafted rows to the member's database. |
| The base's hashes go into a mapped hash table | Sort and merge | No unchanged row is spooled, and the heap stays at 128 MB. It is [bounded](#wall-time-and-a-larger-source) at 40 million rows. |

[Overlays](snapshot-overlays.md) later replaced the copy for small changes.

## Indexes

Every column gets a B-tree. Indexing only what mappings read would miss the member's own queries, and make a mirror's file depend
on the mapping graph. It costs space: 1.2 GB of rows become 3.1 GB. We chose a word index with a scanned vocabulary over trigrams,
whose build the table above puts near 90 s a GB. Trigrams would be faster to search.

Median ms through `POST /v1/query` at a single peer with 4.2 million letters and 7.5 million names, one core of a busy machine, one run each:

| Query | Live, with the member's indexes | Snapshot |
| --- | --- | --- |
| Letters of a name (100 queries) | 40 | 17 to 23 |
| Letters of an `ILIKE` prefix (30) | 37 | 16; through the word index 157 |
| Names that contain a text (7) | 1,841 | 71 to 159 |
| A text in the long notes (5) | 2,312 | 37 to 64 |
| First page by an unindexed title (5) | 2,484 | 13 to 21 |

Wrong guess: that the word index would serve `ILIKE 'prefix%'`. FTS5 merges all postings of a prefix before it intersects, and
given names are frequent. A recursive query that descends the B-tree by each character's cases needs no further index.

## Withdrawn rows

The throwaway code found deleted text in the file until both SQLite's and FTS5's secure-delete were on. That was not enough. With
rows of varied length and 13 refreshes of 600 deletions and 600 insertions each, 3 of 7,800 withdrawn rows survived. We attribute
them to copies that rebalancing leaves in a page's unallocated region, since `PageScrubber`, which zeroes only that region, took
the same run to 0. Our first test, with rows of one length, had passed. `VACUUM` would need space for a third file.

## Results

CPU seconds of the process, pinned to one core of a machine with a load of 30 to 120, under C1 with 128 MB of heap.
`PublishBenchmark` runs one publish. The sources are generated: 2.0 GB of SQLite, indexes included.

| Source | First publish | Refresh after a 0.1% change |
| --- | --- | --- |
| SQLite, 11.7 million rows in 12 tables | 195 before the changes below; 163 in a running peer | 53 before them; then 49, 36, 45, 51, and 34 in a running peer |
| SQLite, 9.1 million rows | 224 and, under the profiler, 244; both before them | |
| PostgreSQL 15, the first source's 4 main tables (1.4 GB without indexes) | 202 | 46 and 43; the server took 13 |

Both targets hold, and both goals are missed. The wall time of a PostgreSQL refresh was 58 and 61 s.

- Cache misses in the hash table were 17.5% of a refresh, so slots are now loaded 64 at a time. Finding umlauts was 2.5% of a
  first publish, and now shares the tokenizer's pass. The runs vary by more than either gain, so neither is shown by itself.
- An unchanged SQLite file took 32 s to compare. A running peer now skips that, and took 0.05 s. Servers are always read: their
  change tokens are server-wide, and a missed change would last until the next commit.
- The export is 26 to 40 s of a refresh, at 2 to 3 µs a row. Of the profiled refresh, 58% was C1 code and 9% the JVM's side of JNI.
  Reaching 20 s needs C2 for the export, in a process of its own, or the database's change log.
- SQLite itself, which sorts the indexes and runs FTS5, was 48% of the profiled first publish, or 116 s. So 2 minutes need fewer indexes.
- Not measured: the time from MariaDB.

### Wall time, and a larger source

`bench/time-publish` times a running peer on one core. Its source has narrower rows than those above: 22 million in 2.0 GB. The first publish took 193 s, and two
refreshes 58 and 67 s, so the refresh target holds in only one of them. The cost follows the rows, not the bytes. In a profiled refresh of 5 million rows the
export ended after 10.8 of 15.9 s; SQLite's `step` was 28% of the CPU samples, and loads from the mapped hash table about 14%.

14.2 GB took 1,393 s, or 98 s a GB as at 2 GB, with 28.5 GB of disk at the peak. At that ratio 40 GB need 120 GB of disk with their source, which the machine lacked.
`RLIMIT_DATA` was 4 GiB, but it bounds neither mapped files nor the page cache, and the resident set reached 6.1 GiB. That fits a hash table that grows from 2 to 4 GiB.
So this run does not show that such a publish works on a machine with 4 GiB. 
`TableDiffer` now bounds the set at 40 million hashes, and spills the other rows for further passes. The same source then had a peak resident set of 1,657 MiB, mapped
pages included, and the same 28.5 GB of disk. It took 1,869 s, while six other jobs loaded the machine, so the cost of the passes is not known. The bound does not depend on the source's size.

| Alternative | Why not |
| --- | --- |
| Scan the table once for each partition | It multiplies the load on the member's database, and a first publish does not know the row count. |
| Sort and merge | Every table would be spooled, also the small ones. |

**40 GB.** An SQLite source of that size would need 80 GB beside itself, which the machine lacked. So a running peer published two PostgreSQL views over `generate_series`, with a throwaway
script: 172,145,199 letters (id, sender, recipient, date, shelfmark) and 43,036,299 persons (id, name, year). A stored sample of 2.5 million rows took 465 MB with seven indexes, and 182 MB without. At that
ratio the rows are **40.0 GB of PostgreSQL tables and indexes, or 15.7 GB without the indexes.** That is less data than 40 GB of SQLite.

| Wall time, on one shared core | CPU time, without the server's | Peak disk use | Snapshot | Peak resident set |
| --- | --- | --- | --- | --- |
| 3,370 s | 2,752 s | 37.9 GB | 29.5 GB | 1,663 MiB |

`RLIMIT_DATA` was 4 GiB, and the script would have ended a peer with a larger resident set. The page cache was not limited. A join on the last letter was then complete.
`peer init` took about four minutes on these views, which was not examined.

A refresh of a table above the bound has a test, but no timing.
[A later design](snapshot-bulk-load.md) replaced this diff and the build by SQL.

## Protocol

A model of one member and one mirror checked these rules in 35 and 53 million states, and each of 22 weakened variants failed.
The owner's part is in `Publisher`; [mirrors.md](mirrors.md) has the rest.

| Rule | Without it |
| --- | --- |
| The id is a hash of rows and layout. | A counter repeats after a disk is restored, and caches return other rows. |
| Read the manifest's version, export, sync, then compare and set, even if nothing changed. | A delayed publish restores withdrawn rows. |
| Layout, mode and manifest share one log entry. | A query reads a snapshot under another layout. |
| Delete a snapshot only once a manifest past its base version names another. | A delayed commit names a deleted file. |
| An owner whose disk lacks the current manifest's request id does not refresh. | A restored backup publishes withdrawn rows again. |

A peer also publishes by itself when `publish` in `peer.yaml` differs from its manifest, under the last rule's condition. A changed
layout waits for the next publish.

No run has dropped unsynced writes during a publish. `strace` of one from MariaDB showed the snapshot, its diff, its retention marker and `publish.state` each synced, renamed, and
their directory synced, before the voter synced its log.

On a file system of 40 MB, the export and the build each ran out of space. The publish failed, no temporary file remained, and
queries stayed complete on the earlier snapshot. A peer that was killed during its first export deleted the remains at its next start.
