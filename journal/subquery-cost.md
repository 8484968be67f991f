# The cost of a subquery at an ordinary peer

## Problem

In the main benchmark each of 800 JVMs evaluates 400 subqueries a second, and most end with one empty index probe. The
target was 10 µs a subquery. The first version took about 50.

`EvaluatorBenchmark load` imitates one peer: a batch of 16 every 40 ms, of which 5% match 10 rows and 10% have new
bytes, with C1 only and a 20 MB file. All figures come from a shared 32-core machine with a load average of 50 to 250.
Variants ran side by side, three processes each, so compare only within a table.

The wrong guess was that a prepared probe costs what it does in a tight loop. A peer sleeps between batches, and wakes
to cold caches. Median times in µs:

| Step | Tight loop | Every 40 ms |
| --- | --- | --- |
| Begin a snapshot (`stat`, lock, schema version) | 19 | 111 |
| The batch's first empty probe | 11 | 98 |
| Each further one | 6.5 | 8.5 |
| A subquery with 10 rows | 178 | 377 |

The profile was flat: compiled Java 40%, the kernel 30%, SQLite 22%, libc 7%.

## Tuning the SQL path

| Change, each alone | µs a subquery | Kept |
| --- | --- | --- |
| None | 49.3 to 49.6 | |
| `arraycopy` for `clone`, which C1 code runs as a JVM call. The rows below include it. | 48.2 to 49.5 | yes |
| Run the batch in the caller's thread | 39.7 to 41.3 | yes, for files up to 256 MB, which stay in the page cache |
| C2, without its compile time | 43.9 to 44.9 | no |
| Memory-mapped file | 45.3 to 47.0 | no: copying over a mapped file can kill the process |
| Probe the filter's column before looking at the goals | 46.8 to 48.0 | no: replaced by the filters below |
| `CompileThresholdScaling=0.1` | 47.1 to 48.8 | no |
| A page cache of 4 MB for 512 KB | 48.8 to 50.8 | no |
| `IN` for `UNION ALL`, up to 4 keys | 49.4 to 51.0 | no |

## Skipping SQL

No tuning came near the target, so most subqueries now skip SQLite.

- An encoded subquery starts with the stored columns that each result column is copied from (`OutputSources`). A peer
  tests the request's values against Bloom filters of those columns, without decoding the goals. A column computed by a
  function takes the SQL path.
- Small results of repeated requests are kept. Persons follow a Zipf distribution, so requests repeat.
- Both count only if the file's identity, size, time and change counter, read after the batch arrived, equal those that
  the contents were read under. That takes three system calls and no lock. The time alone would miss two commits in one
  clock tick, and the counter alone a file copied over the old one. WAL mode leaves the counter alone, so it gets neither.

| Version | µs a subquery | SQL executions a subquery |
| --- | --- | --- |
| First | 43.5 to 50.6 | 1.10 |
| Caller's thread | 43.1 to 45.5 | 1.10 |
| Caller's thread and filters (requests hardly repeat in this load) | 26.8 to 29.4 | 0.15 |

The target is still missed. What remains is mostly the subqueries that have rows, and the snapshot that they need.

On 200 real peers on 8 cores at 200 queries/s, adding the result cache raised the share of subqueries without SQL from 64%
to 73%, and ordinary peers took 14.5 ms of CPU a query for 19.2. Those were single runs of an overloaded cluster, and the
second had no AOT cache and larger batches, so the gain in CPU is not established.

Both caches help only a database that is seldom written, on a machine that is short of CPU. A filter holds about 300,000
entries, so a column with more distinct values gets none, and a peer with no filter keeps no results.

The results later moved to the relay, with a copy of the filters: see [predicted-results.md](predicted-results.md). WAL files
got both in [writes.md](writes.md), and filters grew in [large-databases.md](large-databases.md).

## Time slices

A slice first counted wall-clock time, so a cheap task that waited for a core could start again in a slower lane. A run of
100 peers at a load average of 380 moved 42 of 581,608 subqueries. Slices on SQLite now count rows and instructions,
and two overloaded runs of 200 peers moved none of 3.7 million.

## Seeing a writer's lock

A file that was locked but unchanged was answered from the caches, although a locked database is `database_error`.
Median µs for one check in C1 code, after 64 MB of writes had emptied the CPU caches, in two runs:

| Check | µs | Kept |
| --- | --- | --- |
| Attributes and header through the JDK, blind to locks | 42, 53 | |
| The same, and `FileChannel.tryLock` with its release | 66, 76 | no |
| `statx`, `pread` and `fcntl(F_OFD_GETLK)` through the foreign function API | 30, 45 | yes |

In a bare JVM without an AOT cache, linking and the first 300 calls took 180 to 340 ms and 11 MB, so a peer links before it
serves. Testing the lock only at intervals was not built, since a query sent just after the lock would miss it.

## Subqueries with rows

Once relays predicted the empty results, subqueries with rows were half of an ordinary peer's CPU time. The profile of one
showed 42 µs to begin the snapshot, 88 in SQLite's steps, and about 150 spread over the Java joins. All of it ran on cold
caches, so the aim was to touch less code and memory:

- **Lookup joins.** A goal with few rows runs as index nested loops over the decoded arrays, with no plan, hash table or
  domain. It hands over to the block joins after 32 rows in a lookup or 512 in all.
- **Optimistic reads.** While the file is unchanged, the quick lane reads through an `immutable=1` connection and checks the
  file before and after. `OptimisticSession` has the argument.
- **A lookup cache** for that version of the file. It evicts nothing, so that it adds no garbage to the old generation.
- **`+?` for `?`.** The wrong guess was that a prepared statement is compiled once. With `sqlite_stat4` statistics, SQLite
  compiled a range probe again for each bound value: 9.0 to 9.2 µs in a tight loop, against 1.9 to 2.3 with the plus.

The method was 60 peers of `generate --seed 1` on 4 cores, with the full mix at 60 queries/s, for 40 s after 70 s of warm-up.
Temporary switches gave each variant to 4 to 6 of the 56 ordinary peers, spread over the layout families and rotated
between three runs. The rest of the machine was overloaded. "Evaluation" is thread CPU time from the snapshot's start to its end.
"Process" is the median peer's whole CPU time for one query of the network.

| Variant | Evaluation, µs a subquery | Subqueries evaluated a query | Process, µs a query |
| --- | --- | --- | --- |
| None of the four changes | 258, 230, 250 | 0.45 to 0.49 | 239, 235, 234 |
| **All; `+?` only in the third run** | 143, 138, 135 | 0.47 to 0.51 | 178, 153, 185 |
| Without lookup joins, and so without their cache | 195, 231, 201 | 0.42 to 0.52 | 187, 215, 222 |
| Without optimistic reads, and so without the cache | 194, 177, 184 | 0.44 to 0.54 | 217, 184, 196 |
| Without the lookup cache | 166, 164, 152 | 0.44 to 0.51 | 190, 186, 188 |
| Without `+?`, third run only | 149 | 0.46 | 183 |
| Preparing each statement for each execution | 266, 264, 276 | 0.43 to 0.49 | 262, 231, 238 |
| Filters, without the relay's result cache | 107, 107, 110 | 0.66 to 0.83 | 205, 172, 229 |
| The result cache, without filters | 119, 114, 109 | 0.65 to 0.67 | 191, 175, 191 |
| Neither | 91, 94, 91 | 1.10 to 1.17 | 228, 207, 236 |
| A commit every second, rollback journal | 170, 157, 156 | 1.11 to 1.16 | 340, 303, 309 |
| A commit every second, WAL | 133, 117, 111 | 1.10 to 1.24 | 277, 240, 246 |

The aim was to halve the cost, and it fell by 40 to 46%. At 60 peers most subqueries have rows, against 6% at 800, so the
table understates the filters' gain and the cost of commits. What remains is flat: SQLite's steps are about 30% of it,
and the two checks 10%.

Young collections came every 12 s and took 1.6 ms (median of 221; the longest took 15 ms). No full collection occurred in
110 s. Filters are built off the event loop, but a column that is too large, or a file that is often written, had them built
again without end. The delay between such builds now doubles, up to 64 times. That was not measured alone.

## Converted columns

A column computed by a function used to take the SQL path. The header now carries the term, and the filter is inverted
through it. A name that is parsed and formatted again inverts to one key, where it gave a prefix.

Two clusters of 60 peers ran at once on 4 cores, at 40 queries/s each, for three rounds of 40 s:

| `--function-share` | p99, ms | CPU a query, ms | Of that, relays |
| --- | --- | --- | --- |
| 0 | 119, 111, 112 | 22.1, 21.6, 19.8 | 3.8, 3.2, 2.9 |
| 0.1 | 116, 114, 116 | 23.9, 23.8, 21.4 | 4.2, 3.8, 3.7 |

The three ordinary peers with other spellings evaluated 0.53 subqueries a query for 0.52, and read 14.8 KB for 14.1, so no query
scanned a table. Relays decoded and inverted the term for each peer. They now keep the last inversion, which took one test
from 1.3 to 0.25 µs in a loop over 28 peers. The clusters were not run again after that.

## File size

docs/databases.md has the figures. The files were a generated catalog, extended in SQL by letters of 1 KB, ten for each
person and spread over the whole table, because `generate` wrote only about 5 MB a second. A warm lookup of 10 letters
read 47, 99 and 131 KB at the three sizes. Measured one size after another, warm medians were 1.1, 1.1 and 2.5 ms, but other
load had started during the last. With the three sizes interleaved query by query, they differ by at most 15%.

With a heap of 256 MB, a query for all 35 million letters ended as `row_limit` after 2 s, and the peer's resident memory
peaked at 360 MiB.
