# Foreign keys that the database links and we did not

Answers compare by code point, and had no value for binary data or integers above 2^63. So three kinds of linked rows were
missing from `complete` answers: `BINARY(16)` keys, large `BIGINT UNSIGNED` keys, and `STA` referencing `StA`, which
MariaDB's default collation allows. Each was reproduced with two tables and one join.

## Keys that are equal under a collation

| Option | Outcome |
| --- | --- |
| Compare these columns under the collation, in the peer | Not built: it needs each engine's collations in Java, and relays and the planner compare values too. |
| Read both sides as a sort key (`WEIGHT_STRING`) | Not built: a shelfmark must stay readable, and only MariaDB has the function. |
| Look up the parent by the one column | Rejected on paper: with parents (1, `de`) and (2, `DE`) it breaks a composite join that worked. |
| **Read the child as its parent spells it, by a correlated subquery on the whole key** | Chosen. Nothing above the cursor changes. |

A probe for `StA` under the same collation finds `STA`, so it stays a superset. `LIKE` does not: it compares character by
character, and `ß` equals `ss`. These columns are therefore probed for keys only, and scanned if their collation is not
the parent's. A value with no parent, or several, keeps its spelling.

The cost on MariaDB 10.11, with 2 million children of 20,000 parents. Median ms of three alternating rounds through one
peer, on a machine with a load of about 80 on 32 cores. "Before" is the previous release, so other changes are included.

| Query | Before | After |
| --- | --- | --- |
| The 100 children of one parent | 20.4, 16.8, 12.2 | 31.5, 26.6, 20.3 |
| 50,000 children with their key | 664, 539, 627 | 796, 770, 724 |

Integer keys, and text keys under an exact collation in SQLite and PostgreSQL, get no subquery. In MariaDB no text key is
exempt, since most `_bin` collations ignore trailing spaces too.

A wrong guess: SQLite's `RTRIM` case failed at first. The subquery is skipped for a parent without an index, and an index
under that collation is one that probes cannot use, so it was not counted. A unique parent now qualifies too.

## Binary and unsigned keys

Reading all binary columns as hexadecimal would have published images and password hashes that had been NULL, so only keys
are. Publishing every `BIGINT UNSIGNED` key as `decimal` would have changed the type of a common id column under saved
mappings. It stays `integer`, and carries the rare larger value in the representation that decimals use.

## Finding the keys

For Omeka S on MariaDB, the driver's `getImportedKeys` gave 6 of 6 foreign keys to `root`, and 3 to a user with only `SELECT`,
with none of the table `value`. `information_schema.key_column_usage` gives all 6 to both, also with table-level grants.
