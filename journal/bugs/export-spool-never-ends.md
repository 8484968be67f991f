# An export with a decimal order or many optional columns did not end

- **Found by.** A model testing the clients.
- **Symptom.** Sorted by a decimal column, an export hung from 600,000 rows on. With 24 half-filled columns, 20,000 rows gave no output in 120 s.
- **Cause.** The sort called a Java collation, whose strings the driver keeps until the native call returns. The removal of subsumed rows compared all pairs of NULL patterns, and ran a statement for each pattern.
- **Fix.** Decimals sort by an exact key in SQL. `SpoolSubsumption` passes bounded batches of the rows that share a cell to the `Subsumption` that queries use.
- **Test.** `RowSpoolTest.rowsWithManyPatternsOfNullsAreWritten` times out without the fix. The other tests of that class compare the new order and subsumption with their definitions; only the script shows the sort's hang.
- **Script.** `export_sorted_by_decimal_hangs.py` (700,000 rows in 24 s) and `export_of_sparse_rows_never_ends.py` (4 s) exit with 0.
- **Cost.** Not measured for the 16 patterns of journal/export.md.
