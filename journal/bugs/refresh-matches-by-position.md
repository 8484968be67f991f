# A refresh gave a published table the cells of another sheet or column

- **Found by.** A model testing imports.
- **Symptom.** A new sheet `Closed` or a new column `Notes*` was published in place of the old one. The embargo `2050` in a date column looked empty to a view. `1962.10` became a second 1962.1. One ISO date among `13.05.1793` failed each publish.
- **Cause.** The catalog kept only names and types. Names came from positions, formats were inferred again, and an invalid cell of digits was stored as NULL.
- **Fix.** A comment in each `CREATE TABLE` statement has the file, the sheet, and each column's header and formats (`KeptTable`). A table of its own would have been publishable, and the state file does not survive a restore. A renamed input matches only if it is the only candidate. `KeptFormat` reads a cell by the kept format, or else by its only reading. An invalid cell is stored as text, or as a blob where SQLite would convert it. An input that has lost all rows fails the refresh, unless `peer.yaml` uses it in no table or view.
- **Test.** `RefreshPropertyTest.tableHasOnlyTheCellsOfItsOwnSheetAndColumns` and `SpreadsheetRefreshTest` fail without the fix. Two expectations of the latter described these bugs, and were replaced: NULL for `007`, and the refusal of one ISO date.
- **Script.** `refresh_publishes_new_sheet.py`, `refresh_publishes_new_column.py`, `refresh_empties_embargo_cell.py`, `refresh_merges_identifiers.py` and `refresh_fails_on_one_date.py` exit with 0.
- **Cost.** A refresh fails if a file without a header gains a column, if a header gains a twin, or if two files could succeed one. A new `12.50` in a decimal column is NULL with a warning, unless `--type` declared the column.
- **Limits.** An older catalog has no comment, so its first refresh matches by names once more, and accepts last zeros. A sheet or file that is replaced by one other with the same columns counts as renamed.
- **Open.** A cell such as `um 1790` among integers is still published as NULL. Changing the type would break neighbours' mappings, and failing would let one cell block all withdrawals (`../standard-formats.md`).
