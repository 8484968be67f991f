# MariaDB missed a decimal key in a list of 1,000 or more

- **Found by:** a model testing queries, as a lead.
- **How it showed:** Under 48 concurrent lookups of 252 keys in a `DECIMAL(38, 2)`, 1,105 of 1,485 answers were `complete` without their row.
- **Cause:** Concurrent subqueries share a statement. From `in_predicate_conversion_threshold` keys on, MariaDB turns its `IN` list into a table with one
  type of at most 65 digits. A key with 37 decimal places then truncates one with 30 integer digits, also in another client's query.
  Converted text lists miss rows too, but the NULL in those lists already prevented the conversion. Integers and binary keys showed no miss.
- **Fix:** The session turns the conversion off. Smaller batches would not do, since a server can have a lower threshold.
- **Test:** `ServerProbeTest.ofABatchOfDecimalKeysWithDifferentScales` failed before on MariaDB.
- **Script:** `queries/mariadb_long_key_list_misses_rows.py` exited with 1 before the fix, and with 0 after it, also with `--low-threshold`.
- **Cost:** Two statements for each connection. Long `IN` lists in views are not converted either; not timed.
