# A `LIKE` prefix with NUL missed rows under SQLite's `NOCASE`

- **Found by:** a model that compared index probes with scans.
- **How it showed:** `LIKE 'a\0b%'` did not find `a\0bcd` under an index with `COLLATE NOCASE`, in a `complete` answer.
- **Cause:** The probe was the range of the whole prefix. `NOCASE` stops comparing at a NUL, and then orders by length.
- **Fix:** Under `NOCASE` the range covers the text before the first NUL.
- **Test:** `SqliteEvaluationTest.prefixWithNulFindsEveryRowUnderNocase` failed before.
- **Script:** `queries/sqlite_nocase_prefix_with_nul_misses_rows.py` exited with 1 before the fix, and with 0 after it.
- **Cost:** Such a prefix reads a wider range; not timed.
