# Evaluating goals in Java over single-table probes

## Problem

An answer must not depend on the member's engine: text compares by NFC code point, invalid values are NULL, and value
functions have exact meanings. Members run case-insensitive collations and store both spellings of an umlaut. A tenth of
all queries have a shape that a peer has never seen.

## Options

| Option | Result |
| --- | --- |
| One SQL statement for each goal | Not built. Each join, comparison and function needs a rewrite for each engine that is exact and still uses the index, and no such rewrite exists for a join under NFC. Each new shape needs a new prepared statement. |
| SQL fetches a superset from one table; Java joins and rechecks | Chosen. The engine only has to lose no row. The goals of a subquery share fetched rows, and SQLite needs one statement for each table, column and kind of probe. |

A join hashes a block of bindings and streams the table past it, so memory is bounded by the block. A join on an
unindexed column reads the table once for each block. Blocks end by size and not by row count: with 256 rows a block, a
self-join on an institution code would read the whole table again for every 256 letters.

A page of `ORDER BY ... LIMIT` first reads the index in order until it is full. That pass may be inexact, because its
last row is used only as an upper bound for a second, ordinary pass. A page of 100 from 30,000 rows fetches under 500.

`RandomGoals` compares the evaluator with nested loops over table scans, on all three engines.

## Where a probe would have lost rows

- **ASCII has several spellings.** The Kelvin sign normalizes to `K`, and two Greek marks to `;` and `` ` ``. NFC plus
  NFD is not enough either: a text can mix them. `Spellings` enumerates the product over segments, up to 32, and beyond
  that probes by prefix.
- **Normalization moves text across a range's bounds.** `TextRanges` adds a narrow range for each way.
- **MariaDB's index range for `LIKE 'Mü%'` omits rows.** The guess that `LIKE` under a case-insensitive collation is a
  superset was wrong. On 10.11.19, with 81 collations, 7 prefixes and 19 next characters, an index scan lost rows under 35:

  | Collations | Next character that is lost |
  | --- | --- |
  | `utf8mb4_unicode_ci` and 27 others | supplementary, such as an emoji |
  | `latin1_bin`, `utf8mb3_bin`, `utf8mb4_bin` | controls, such as a tab; in the last, supplementary too |
  | the four `utf8mb4_uca1400_*` tried | U+FFFD |

  The condition now adds two `BETWEEN` ranges. Scanning instead would have taken the index from the most common collations.
- **A parameter outside the column's character set.** The Kelvin spelling of a name puts one into a probe of a Latin-1
  column. MariaDB gets `CONVERT(? USING ...)`, and PostgreSQL gets NULL.
- **MariaDB streams one result at a time.** The unread rows of an outer probe go to a temporary file.

MariaDB Connector/J 4 requires verified TLS by default, so the first test could not connect. Loopback URLs now default to none.

## Schema changes on servers

Each snapshot checks only the tables that it reads, with `SELECT * ... LIMIT 0`, which also locks their definition. A hash
of the whole schema runs at most once a second, and at most 1% of the time. The cost of hashing for every batch was not measured.

## MySQL

The guess that MySQL works wherever MariaDB does was wrong at the first step: 9 of the 10 engine tests failed on MySQL
9.6. Its default authentication needs TLS or the server's RSA key, and loopback URLs had neither. They now fetch the
key. The 10 tests then passed, the prefix ranges under three `utf8mb4_0900_*` collations included. MySQL 5.7 and 8 were not run.

## Characters that PostgreSQL cannot convert

One character without a Unicode equivalent fails the whole statement, so the select list tests each value against a pattern
first. The pattern came from the JDK's charsets, which covered only the single-byte encodings that the JDK knows by
PostgreSQL's name. Decoding raw bytes in the peer was rejected unmeasured, since any difference between the two tables would change values. Now a
`DO` block tries every code on the server, once for each process, and returns the ranges that convert.
