# A failed formula looked empty to a view

- **Found by.** A model testing the fix for invalid cells in views.
- **Symptom.** A view had `closed_until IS NULL`. After the workbook was saved without its formulas' results, or with `#REF!`, the refresh published the closed rows.
- **Cause.** Such cells were stored as NULL.
- **Fix.** They are stored as a byte that is invalid for every type, so they are published as NULL and are not NULL to a view. `#N/A` stays NULL, since a lookup gives it for a row without a value. A refresh fails if a column that had values has only such cells.
- **Test.** `WorkbookImportTest.failedFormulaIsPublishedAsNullAndIsNotEmptyToAView` and `refreshFailsIfAColumnHasLostAllResults` fail without the fix.
- **Script.** `lost_formula_results_publish_closed_rows.py`, also with `--one-error`, exits with 1 before the fix, and with 0 after it.
- **Cost.** A view that relied on such cells being NULL omits their rows. Each refresh scans a sheet's table once for each empty column. Not timed.
