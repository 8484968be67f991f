# A large table without a key gave no records

- **Found by:** a model retesting the fixes of the console and of counts.
- **Symptom:** On 3 million rows without a key, a count of 30 matches, a page of three record ids and a search by `RECORD_ID` were `partial` with `row_limit`. 170d5c1c answered them completely.
- **Cause:** The [numbering of equal rows](equal-rows-without-key.md) kept each scanned row's digest in the heap, whether or not the row matched.
- **Fix:** Reads share the snapshots' numbering (`OccurrenceCounter`), whose hash table moves to a mapped temporary file at 1 MiB.
- **Test:** `PublishClusterTest.heapDoesNotLimitTheRecordsOfATableWithoutAKey`. It failed before the fix.
- **Script:** `large_keyless_table_is_partial.py` failed before the fix, passed with `--control`, and passes now. `fuzz_equal_rows.py` finds no wrong answer in 2,376 queries on each of SQLite, PostgreSQL, MariaDB and MySQL, live and as snapshots.
- **Cost:** Temporary disk space, by calculation up to 60 bytes for each such row of a scan, and 180 in a read of several probes. The script's queries took 26 to 50 s, against 21 to 26 s on 170d5c1c, in single runs on a loaded machine.
