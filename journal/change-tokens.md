# Change tokens for database servers

## Problem

A server named a new state in each transaction. It therefore had no summary, got every subquery of the network, and got the
requests of a query with several rounds twice.

The test: 24 members, one of them on a server with 500 MB, and 400 lookups a second for new names that nobody has. Runs of 10 to 15 s, one
for each figure, at a load average of 55 to 190 on 32 cores. Every answer was complete.

| Statements a second; server CPU in ms a second | PostgreSQL 15 | MariaDB 10.11 |
| --- | --- | --- |
| No token | 1,047; 142 | 590; 67 |
| Token, read at most 40 times a second | 50 and 52; 17 and 21 | |
| At most 30 times a second; in PostgreSQL, no hash of an unchanged schema | 34; 15 | 48; 25 |
| The schema hashed every 4 s without a commit, on both (load average over 300) | 38; 17 | 41; 19 |

One or two lookups a second pass the Bloom filter falsely, and each takes a transaction of about seven statements.

**The goal of 10 statements a second is missed.** A check must read the token after its query began, so 10 reads a second
add up to 100 ms to every query, and the false positives alone take 10. Only a snapshot member reaches it.

## Which token

The first four rows were raced against a writer on one core. No miss there is no proof, as the fourth shows.

| Candidate | Missed changes | Server CPU | Decision |
| --- | --- | --- | --- |
| PostgreSQL's transaction snapshot | 0 of 9,593 | 191 µs | Chosen |
| `pg_current_wal_insert_lsn()`; `pg_stat` counters | 600 of 4,760; nearly all | | Rejected |
| MariaDB's `update_time` | Nearly all | | Rejected |
| `Binlog_snapshot_position` in a consistent snapshot | 0 of 3,592 | 702 µs | Rejected: it stayed at 827 across a commit with `sql_log_bin = 0`, and the binary log is off by default. |
| `Innodb_lsn_current`, once the server was idle | 0 of 11, unlogged commits and table swaps | | Chosen |
| MySQL's `gtid_executed`; `Innodb_redo_log_current_lsn` | Not run | | Rejected by reasoning: the first omits unlogged commits too, and the second is not known to be exact. |

### PostgreSQL

A commit either leaves the snapshot's list of running transactions or raises its upper bound, before it is acknowledged. The
statement that configures each transaction also returns that snapshot, so its hash is the state id at no cost. Three cases need more:

| Case | Observed | Rule |
| --- | --- | --- |
| Replica | `738:742:` before and after a commit that added a row | No token |
| A backend crashes, which can lose commits and reuse their ids | The same snapshot and the same postmaster start time | The token includes the reset time of the statistics, which did change. |
| Rows change without a commit | | No token for views, foreign and unlogged tables, row-level security and distributed tables |

A view over plain tables would be sound, but proving that it calls no function like `now()` needs its parse tree, which a view of
`peer.yaml` does not have in the catalog.

### MariaDB

The log sequence number has the flaw of PostgreSQL's WAL position: a commit takes it before it becomes visible. So a number names a
state only after a second read with the same number and `Threads_running = 1`. Every commit up to it has then finished. A transaction has
that state if it began later and reads the number again after its rows. The price: a server that is never idle gets no token,
which many members on one server can cause.

InnoDB copies the number to a shared variable before it reports it. One version of its source does that under a shared latch, where a
slower reader can overwrite a newer value; another takes the latch exclusively. The version bounds in `MariaDbDialect` are those of that
change from memory, and were not checked against release notes. Only 10.11.19 was run.

A `REVOKE` changes no InnoDB table. The schema's hash notices it, within about 5 s.

## A server-wide token

Another application's commits end the state too. Three rules keep them from causing endless builds:

- A state gets a summary only if it began before the schema was last hashed and is still current afterwards. That also ties the schema to it.
- A filter is rebuilt only once the lookups in one state have cost as much as its last build.
- Builds take at most 1% of the time, after a first 3 s.

With about 15 commits a second in another database, no filter was built, and the member got 172 and 189 statements a second through
[batching](server-statements.md). With a commit every 12 s, two filters were built in 70 s, and the member got 174. The 1% is
wall time, so on that starved machine the filter was mostly absent.

The second rule first used SQLite's cost of a lookup, 30 µs. The filter was then never rebuilt between commits 6 s apart; a server's lookup costs ten times as much.

## Checks on a connection of their own

A check that waited behind subqueries would fail whenever a table is locked, although the summary is still right. A check that takes over
250 ms reports no summary, so that the subqueries run and the circuit breaker sees the stall.

Keeping one transaction open while the token is unchanged would save its five fixed statements, but its locks would block the member's `TRUNCATE` and DDL.

## Known gap

For the second or so until the schema is hashed again, a table that was just replaced by a foreign one with the same columns still has
the token's state id. Two rounds of one query could then read two states of it. Summaries do not have this gap.
