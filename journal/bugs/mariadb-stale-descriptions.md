# MariaDB and MySQL members kept types and labels from before a migration

- **Found by.** A model testing live members.
- **Symptom.** After a table of another database was widened, `width = 3.25` missed its row in a view. Caches kept an `ENUM` label that `ALTER TABLE` had corrected.
- **Cause.** Probes contain a column's scale and collation, which no check covered. An `ALTER TABLE` in place need not advance the log sequence number.
- **Fix.** Each transaction compares the scales and collations of its views. The change token includes the server's count of `ALTER TABLE` statements.
- **Test.** `ServerMigrationTest.answersAfterRandomMigrationsEqualThoseOfANewSession` and `correctedEnumLabelEndsTheFilters` fail without the fix.
- **Script.** `mariadb_view_keeps_former_column_type.py`, `mariadb_enum_change_keeps_caches.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** One more statement for each view in a transaction. Any `ALTER TABLE` on the server drops the filters.
