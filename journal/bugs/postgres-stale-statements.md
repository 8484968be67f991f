# PostgreSQL connections kept times, names and types from before a change

- **Found by.** A model testing live members.
- **Symptom.** A view with `'now'` stopped its clock. A table that another had hidden was still read. A query read no committed state while a hiding table was dropped. A new collation or a moved `citext` failed reads for good.
- **Cause.** Prepared statements keep constants and resolved names. Names resolve as of now, and rows as of the snapshot. Collations were examined once for each connection, and a failed read never had the schema described again.
- **Fix.** No statement on the member's tables is prepared at the server, and the plans of functions are discarded. The list of tables follows the snapshot's search path, and a change of a hiding table invalidates the snapshot. Each description examines the collations, and a read that fails on a definition starts one.
- **Test.** `ServerMigrationTest`: `answersAfterRandomMigrationsEqualThoseOfANewSession`, `literalNowIsTheTimeOfEachRead`, `dropOfAHidingTableInvalidatesAnEarlierSnapshot` and `movedExtensionOrRenamedCollationFailsNoRead` fail without the fix. The first also changes `DateStyle`, which the change token omits: only views depend on it, and nothing of a view is cached.
- **Script.** `postgres_prepared_statement_freezes_now.py`, `postgres_prepared_statement_reads_shadowed_table.py`, `postgres_dropped_shadow_table_gives_empty_answer.py`, `postgres_new_collation_fails_like.py`, `postgres_moved_extension_fails_joins.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** The server plans each probe. Over HTTP, the median lookup took 15.5 ms for 14.5. A table whose reads keep failing has the schema described every 3 s.
