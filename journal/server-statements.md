# Fewer and cheaper statements on a server

## Problem

Each probe was a statement, each cancellation closed a connection, and substrings and text ranges sent the whole table to the peer.
All runs shared 32 cores with other work, at load averages of 50 to 230, so counts are reliable and times are not.

## Batching across subqueries

The operators ask for one probe at a time and decide from its rows what to ask next.

| Option | Result |
| --- | --- |
| Rewrite the operators to suspend at each probe | Not built: a second form of every join. |
| One `UNION ALL` with a branch for each probe | Not built: the server still plans each branch, and MariaDB buffers them in a temporary table. |
| Run all subqueries speculatively, record their probes, fetch each column's with one statement, and repeat | Chosen. The last run is the ordinary one, so no result depends on the speculation. |

One PostgreSQL member among 24. "Before" is the build without tokens too.

| | Before | Without batching | With it |
| --- | --- | --- | --- |
| 400 absent names a second, with commits elsewhere on the server: statements a second | 1,072 | 888 | 172, 189 |
| The same: server CPU in ms a second | 270 | 227 | 134, 144 |
| The benchmark's mix at 400/s: statements a subquery | 7.5, 7.2 | 4.9, 4.4 | 3.3, 3.4 |
| The same: server CPU in ms a subquery | 1.2, 1.1 | 1.2, 1.3 | 1.3, 1.0 |
| The same: peer CPU in ms a subquery | 1.0, 0.9 | 1.2, 1.3 | 1.6, 1.4 |

On the mix it saves round trips and no CPU: the repeated runs cost the peer about a fifth more. A fifth of that mix are first pages, whose
ordered probes are not batched. The prefixes of one probe, such as the 16 case variants of an `ILIKE`, now share a statement too.

## Pushdown

Seconds for one query on 1.6 million rows, three runs each. The rows were the same.

| | PostgreSQL, C collation: before; after | MariaDB, `utf8mb4_general_ci`: before; after |
| --- | --- | --- |
| `LIKE '%77077%'` | 2.8 to 3.7; 0.28 to 0.76 | 2.1 to 2.8; 1.0 to 1.6 |
| `ORDER BY` text `LIMIT 50` | 4.0 to 4.5; 0.10 to 0.15 | 2.3 to 5.0; 2.0 to 3.9 |

MariaDB sent under 900 rows in place of 2 million, but **its first page is hardly faster**: a case-insensitive index has no range that holds
the first texts in code point order, so the server scans twice, for a bound and then for the rows. Covering the range with one prefix for each lower
character at each position would take about 1,400 conditions, and was not built. Only a byte-ordered index helps, which `explain` and `status` now ask for.

A pattern keeps only characters that have one spelling, and under `ILIKE` no case variant outside ASCII. `ServerProbeTest` compares
substrings and ranges with scans under every listed collation, alone and in a batch.

An ordered probe asked for 10,000 rows, all of which MariaDB sends. It now reads pages of 128, 1,024 and 8,192. That was not measured alone.

## Cancellation

A cancel request now leaves the connection open, and so does PostgreSQL's lock timeout. Two hazards remain from the old abort's job. A late
request could hit the next statement, so the snapshot's end waits for it. MariaDB ends a killed `SLEEP()` with a value in place of an error, so
a snapshot in which anything was cancelled is invalid. With a locked table the member opened under 0.1 connections a second.

## Scheduling, retries and locks in detail

At most `connections` subqueries run at once. One connection serves quick subqueries in batches. A subquery that exceeds
about 10 ms of work (50 ms on a server) starts again on a second connection, and after 250 ms on one of the rest, or after 1 s
while no other subquery waits. There,
askers take turns, and a full queue of 256 refuses the asker with the most waiting as `overloaded`. Once a subquery has waited there
until its deadline, new ones are refused at once while the backlog lasts, unless they have more than 10 s left. Each connection works
for at most `busy_percent` of the time, averaged over subqueries. A deadline or a cancelled query stops running SQL, except that [read of a column](../docs/databases.md#caches). Cancelling takes a brief further connection. The subquery's own stays
open, unless the statement still runs a second later.

On a server, the waiting quick subqueries share one transaction, and one statement for each indexed column that they look up.

After each 5 s without a byte, the peer asks on a further connection whether the statement still runs. It gives up 5 s after a negative reply, and after about 40 s if a load balancer
sends each check to another server. If PostgreSQL has no `timezone` for the role or database, each new connection reads the server's on a brief further one.

For tables without transactions, one statement repeats a subquery's reads. It merges over 256 lookups of one kind in batches. A batch with over 4,096 ranges, or with `LIKE` patterns, becomes a scan,
which any write to the table invalidates. MariaDB and MySQL report whether a view reads such a table. Behind a proxy that drops their session tracking, every stored view counts as one, as does each view
of `peer.yaml` that names a stored view, a stored function or another database.

For SQLite, the peer waits up to 100 ms for a program that has just opened the file. After that, or after two overlapping writes, it takes a shared lock for each read. Before Linux 6.13, and on file
systems other than ext4, XFS, Btrfs and tmpfs, a read without a lock also needs 20 ms without a write. Each use of a filter first checks the file's identity, size, change time and locks, and in WAL mode also the log and the header of its index.
