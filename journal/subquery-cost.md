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

The results later moved to the relay, with a copy of the filters: see [predicted-results.md](predicted-results.md).

## Time slices

A slice first counted wall-clock time, so a cheap task that waited for a core could start again in a slower lane. A run of
100 peers at a load average of 380 moved 42 of 581,608 subqueries. Slices on SQLite now count rows and instructions,
and two overloaded runs of 200 peers moved none of 3.7 million.
