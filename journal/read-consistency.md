# One state of each peer

## Problem

A join across peers, a page after the first, and a second root goal are separate requests, and each read a new snapshot.
While a writer renumbered a code in two tables in one transaction, answers were `complete` without the row. Inside one
subquery, a server's snapshot did not cover replaced tables or MyISAM either.

The test: a hub, one relay, and five members (SQLite in WAL and in rollback mode, PostgreSQL 15, InnoDB and MyISAM on
MariaDB 10.11). Five clients each ask for one member's join, for 6 s in each phase, with a timeout of 2 s. All members
have a writer. One run of each version, at the same time, on a machine with twice as many busy threads as cores.

| Writers at each member | Before: wrong `complete` | Median | After: wrong; partial | Median |
| --- | --- | --- | --- | --- |
| None | 0 of 370 | 77 to 82 ms | 0; 0 of 327 | 88 to 96 ms |
| 100/s to another table | 0 of 291 | 95 to 105 ms | 0; 0 of 133 | 209 to 235 ms |
| Renumbering, 5/s | 44 of 379 | 73 to 81 ms | 0; 0 of 219 | 111 to 124 ms |
| Renumbering, 200/s | 353 of 356 | 80 to 85 ms | 0; 5 of 57 | 362 to 1,155 ms |

The five partial answers are all those for the MyISAM member, which cannot hold a state. The second row also includes
waits for the rollback-mode writer, which were [shortened later](sqlite-presence.md).

## Across requests

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Hold a snapshot at each peer for each query | 400 queries/s of 50 ms are 20 connections at every member. It ends predictions at relays, and blocks SQLite writers outside WAL mode. |
| Report a peer whose state changed | A member with steady writes would never be covered. |
| Repeat the query until the states agree | The same, and servers have no cheap token for one table. |
| Name no state if it is older than the timeout | Saves 8 bytes for each idle peer and round, but is a second mechanism. |
| Name the state, compare results on one snapshot, then hold | Chosen. |

A result carries a random 64-bit state id: of the file's version on SQLite, and of the transaction on a server. A relay's
summary carries it too, so predictions stay. Equal ids end the matter. Otherwise the peer evaluates the query's requests
again on one snapshot, and the coordinator compares the rows. So only a commit that changes the answer's inputs repeats the
query, and that reuses the other peers' results.

Comparing the ids of 800 peers over three rounds takes 38 µs in a warm loop, and each empty result adds 8 bytes to a
relay's reply. Neither was measured on a cluster of that size.

The first version held a snapshot after one change. That put a query behind heavy subqueries for a commit that seldom
recurs, so it now takes two.

A server has a new id in each transaction, so a query of several rounds always repeats its requests there. A change token
such as `pg_current_snapshot()` can become the id, and would remove that while the server has no commit.

## Replaced tables

PostgreSQL resolves names, and reads rewritten tables, as of now. A query that overlapped `TRUNCATE` and `INSERT` saw 0 of
100 rows in 17 of 18 trials. `LOCK TABLE` before the snapshot fixes that, but it refuses materialized views, the tables of
a view's SQL are unknown, and any `SELECT` that would lock them takes the snapshot. So each subquery ends with a check that
no relation that it has locked has a catalog entry that is missing or was deleted since. After a failure, the next
transaction locks those tables first.

Two failures along the way:

- With a `lock_timeout` of 2 s, the reload test made PostgreSQL abort the *writer* as a deadlock victim. The timeout is
  now 100 ms, and the subquery starts again.
- The schema was read without that check. During `DROP` and `CREATE` a table lost its primary key, and the layout changed.

In MariaDB and MySQL, `SELECT ... LIMIT 0` takes a metadata lock and no snapshot, views included, so all of a subquery's
tables are locked first. Their information schema can lack a table in the middle of `RENAME TABLE`. A new schema digest
counts only if it is the same once the known tables are locked. In ten trials each, 13,694 answers on MariaDB and 8,320 on
MySQL were complete and right during swaps.

## Tables without transactions

`LOCK TABLES` needs a further privilege. Reading twice can see the same wrong mix when a value flips back. The status
counters are server-wide. But one statement locks all its MyISAM tables together, so one `UNION ALL` repeats all of a
subquery's statements and compares checksums. It doubles the server's work for subqueries with several statements.

Views first counted as transactional if every visible table of the database was. A view over a MyISAM table of another
database then read a mixed state. With `SELECT` alone the tables of a stored view cannot be listed, so every stored view is
now verified, and cannot hold a state. A view of `peer.yaml` keeps its snapshot unless its SQL names a table without
transactions, a stored view, a stored function or another database. The cost for stored views over InnoDB was not measured.

## Poolers

Behind PgBouncer in transaction mode, session settings were lost and leaked: 79 of 500 answers had rows that never
existed. With `SET TRANSACTION` and `SET LOCAL` it is 0 of 1,000. Named prepared statements would leak too, so they are
used only if the server's process id is the one that the connection announced.

## Probes

A text probe missed rows in EUC_JP, cp932 and sjis (two codes for one character), under uca1400 (Thai vowels are
reordered), in citext (final sigma), for an ENUM's error value, and in INET6. Probes are now used only for listed encodings
and collations, which `ServerProbeTest` compares with scans. The cost is a scan in multi-byte legacy encodings, and for
prefixes under a language's own collation.
