# Server settings that change a result

## Problem

Five scripts by a model showed `complete` answers that a setting had changed. `DateStyle` swapped day and month in a view, `gin_fuzzy_search_limit` let `LIKE` find
227 of 600 rows, and MariaDB stopped a recursion at 1,001 rows, lost a row of another, and cut a `GROUP_CONCAT`. Earlier fixes had each handled one setting.

## Rule

A view reads as in a new plain session of its role, without the server's silent limits. A setting that gives SQL its meaning is **honoured**. One that only drops
rows or text, or breaks the peer's own SQL, is **pinned**. A limit that cannot be lifted must **fail** the read. `PostgresSettings` and `MariaDbSettings` hold the rule.

## Verdicts

A model read the names of the session settings of PostgreSQL 15 (187 of 354), MariaDB 10.11 (207 of 675) and MySQL 9.6, most of their global ones, and SQLite's pragmas.
It skipped global ones by prefix: replication, logging, TLS and InnoDB's storage. Settings that are not listed concern writes, plans, resources or logs.
A star marks those that a test sets; the other verdicts come from the settings' known meaning.

| PostgreSQL | Verdict |
| --- | --- |
| `TimeZone`\*, the field order of `DateStyle`\* | Honoured. The driver replaces both at its login, so the peer finds them and sets them in each transaction. |
| The output format of `DateStyle`\* | Pinned to ISO: the driver closes a connection that reports another. A view's `date::text` differs from `psql` there. |
| `gin_fuzzy_search_limit`\*, `extra_float_digits`\* | Pinned to 0 and 3 |
| `quote_all_identifiers`\* | Pinned off. It changes the type names by which the dialect recognizes a `citext` foreign key. |
| `default_transaction_isolation`\*, `_deferrable`, `_read_only`, `lock_timeout`, `client_encoding` | Pinned, now also for the statements that configure a connection and read the change token |
| `IntervalStyle`\*, `lc_monetary`, `bytea_output` | Honoured. They change a table's text, so they and the zone are now part of the change token. |
| `array_nulls`\*, `transform_null_equals`\*, `standard_conforming_strings`\*, `backslash_quote`, `lc_numeric`, `lc_time`, `timezone_abbreviations`, `xmlbinary`, `xmloption`, `default_text_search_config`, `search_path`, `role`, `lo_compat_privileges`, `constraint_exclusion`, those of extensions | Honoured |
| `row_security` | Honoured; off gives an error. A table [without a policy](bugs/row-security-without-policy.md) is withheld. |
| `statement_timeout`, `temp_file_limit`, `max_stack_depth`, `old_snapshot_threshold`, `restrict_nonsystem_relation_kind` | Fail by themselves |
| `zero_damaged_pages`, `ignore_checksum_failure` | Honoured: only a superuser sets them, to read a damaged database. |

| MariaDB, MySQL | Verdict |
| --- | --- |
| `time_zone`\*, `sql_mode`\*, `init_connect`\*, `lc_time_names`\*, `div_precision_increment`\*, `default_week_format`\*, `default_regex_flags`\*, `old_mode`, `block_encryption_mode`, `default_collation_for_utf8mb4`, `windowing_use_high_precision` | Honoured. Each transaction compares their global values with those at the login, and replaces the connection if one differs. |
| Five modes of `sql_mode` that change values, and the character sets | Pinned, as before. The driver adds `STRICT_TRANS_TABLES`, under which a recursive column that is too narrow is an error. |
| `sql_select_limit`\*, `group_concat_max_len`\*, `max_recursive_iterations`\* | Pinned to no limit, 1 GiB, and at least 100,000. Without a bound, a cycle in the data would fill the server's disk during a publish. |
| `max_sort_length`\*, `sort_buffer_size` | At least 16 KiB and 8 MiB in views. An ordered probe of a table only estimates a bound, and needs neither. |
| `tmp_memory_table_size`, `tmp_table_size`\*, `max_heap_table_size` | See below |
| `system_versioning_asof`\* | Pinned to now. A global value revived deleted rows. |
| `show_gipk_in_create_table_and_information_schema`\*, `sql_auto_is_null`, `completion_type`, `in_predicate_conversion_threshold`, `condition_pushdown_from_having`, `lock_wait_timeout`, `autocommit`, the isolation level | Pinned |
| `max_allowed_packet`\*; the fixed limits of regular expressions\*, JSON depth and `UNCOMPRESS` | They give a warning, which fails the read. |
| `max_error_count`\*, `sql_notes` | Pinned to 65,535 and off, so that warnings are listed. MySQL lets no plain account set the first; at 0, any warning fails the read. |
| `cte_max_recursion_depth`\*, `max_join_size`, `sql_big_selects`, `max_statement_time`, `max_execution_time`, `regexp_time_limit`, `regexp_stack_limit`, `max_session_mem_used`, `tmp_disk_table_size`, `max_sp_recursion_depth`, `max_points_in_geometry` | Fail by themselves |
| `ft_*`, `innodb_ft_*`, `ngram_token_size`, `lower_case_table_names`, `wsrep_sync_wait`, `wsrep_dirty_reads`, `use_secondary_engine`, `query_cache_type` | Honoured: they define an index, the names, or which copy is read. |

| SQLite | Verdict |
| --- | --- |
| `case_sensitive_like`, `reverse_unordered_selects`, `trusted_schema`, `read_uncommitted`, the heap limits | Not stored in the file. The peer's own connection has the defaults, as the `sqlite3` shell's has. |
| `encoding`, `journal_mode` | Stored, and already honoured. The other stored pragmas change no result. |

## Options

Times are single statements on 90,000 rows, on a shared machine with a load average of 15 to 80.

**Warnings.** Failing on every warning would refuse ordinary views: `CAST('1790 or later' AS SIGNED)` warns of a "truncated" value. So six codes fail. A warning
arrives after the last row, so a cursor that is closed early checks too.

A limit's warning could hide behind 65,535 others (1,024 in MySQL). Now a read whose list overflowed fails, unless its whole SQL is visible and has only functions from a list
of those without a limit (`MariaDbWarnings`). Failing each such read would refuse a cast of a large messy column. Not built: MySQL's counts by error code need a privilege
on `performance_schema`, and reading in pages of fewer warnings is quadratic. A stored view with that many warnings is now refused, with the remedy.

**`max_sort_length`** was not among the reports. At the default of 1,024 bytes, MariaDB merged two texts with 2,000 equal characters in `PARTITION BY` and under
`GROUP_CONCAT`, and MySQL split equal ones. Neither warns.

| Sort of a `TEXT` column under a padding collation | 1 KiB | 16 KiB |
| --- | --- | --- |
| MariaDB, window | 0.30 s | 0.35 s |
| MariaDB, first 10 | 0.07 s | 0.59 s |
| MySQL, window | 0.75 s | 7.2 s |
| MySQL, `GROUP_CONCAT` | 0.57 s | 3.0 s |

A second attempt used the maximum of 8 MiB, on 90,000 short texts:

| Window over a column | 16 KiB | 8 MiB |
| --- | --- | --- |
| MariaDB, `TEXT` | 0.45 s | 0.50 s, exact. The first 10 rows take 2.4 s for 0.7 s. |
| MariaDB, `LONGTEXT`, buffer of 8 MiB | 0.48 s | Error 1038, out of sort memory |
| The same with a buffer of 256 MiB | | 0.65 s, but the first 10 rows were stopped after 4 s |
| The same under `utf8mb4_unicode_ci`, whose keys are padded | 3.5 s | Stopped after 4 s; the keys would be 500 times as large |
| MySQL, `TEXT`, padding collation | 7.2 s, above | Stopped after 4 s; the keys would be 8 times as large |
| MySQL, `LONGTEXT`, its default collation | Exact | |

So MariaDB reads a view with 8 MiB and a buffer of [8 MiB](bugs/mariadb-padded-sort-keys.md), which is exact or fails with 1038. After that error the view is read with 16 KiB. What remains is a key that is declared
longer than about 550 KB, and MySQL's padding collations: `viewKeepsLongtextsApartThatDifferAfterSixteenKilobytes` is expected to fail. Refusing on 1038 would refuse
`SELECT DISTINCT` of any large `LONGTEXT` column. Searching the sources for texts with equal beginnings was not built: a stored view hides its sources, so each read would scan the
whole database, and still miss a text that the view computes.

**Row-level security in a function.** The catalog does not record what a function reads, and the transaction's locks do not show the reading role. So names are followed through views,
operators and functions to the tables that may be denied; dynamic SQL may name any. Names alone would withhold a view for a parameter that is named like a closed table. So a
suspect view is evaluated with `row_security = off`, and passes if the server does not refuse that. If the refusal names a table with a policy, or a function catches errors, the locks
of a plain evaluation decide. A database without row-level security pays one small statement for each described table, and a suspect view one or two evaluations for each check.

**The row that a recursion loses** when MariaDB moves its temporary table to disk. The SELECT privilege does not show whether a stored view is recursive.

| Option | Result |
| --- | --- |
| Unlimited memory | Not built: a view could exhaust the member's server. |
| `tmp_memory_table_size = 0` for each view that may be recursive (c2edac55) | It breaks `GROUP_CONCAT(DISTINCT ...)`, and a `GROUP BY` took 1.1 to 1.2 s in place of 0.04 to 0.09 s. |
| First in memory with `tmp_disk_table_size = 1024`, which makes the move an error; after that error, on disk | [Wrong](bugs/mariadb-temporary-table-settings.md): the server can drop that error. |
| First in memory; under `big_tables` once a read has had a table on disk | Chosen. Only a view that needs a table on disk pays. |

**`DateStyle`.** A wrong guess was that the driver forces month before day. It sends only `ISO`, which keeps the order of `postgresql.conf` and hides that of the role and
the database, and each later reload. So a direct connection is now replaced after a reload.

## Check

`ServerSettingsTest.randomSettingsChangeViewsAsInAPlainSession` draws settings of the server, database and role, keeps its connections open, and compares six views with a
plain session (through `dblink` on PostgreSQL). The code before c2edac55 fails its first seed on each engine. `-DseedCount=N` runs more.
