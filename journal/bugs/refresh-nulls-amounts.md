# A refresh took amounts for identifiers

- **Found by.** A model testing the fix for [altered values](import-alters-values.md) on catalogs of the previous release.
- **Symptom.** In a workbook's column with the format `# ##0`, 1234 became NULL. `#'##0` and `0" m2"` failed the refresh. A new `12,50` beside `5,25`, and the number 1450.5 with the format `0.00`, became NULL. So did the date `3.4.1350` beside `13.05.1793`, and the period `1794-00-15`.
- **Cause.** Any literal between digit placeholders, any digit in a literal, and any last zero of a fraction marked an identifier.
- **Fix.** A separator before three digits groups them, and the exponent of a unit is no part of an identifier. A last zero is padding if all fractions of the column have one length, so that no two spellings share a value, or if the import added it. A column that has only years with running numbers stays as strict as before. A date before 1400 is read if it has the column's own format, and a period always.
- **Test.** `WorkbookImportTest.readsANumberAsItsFormatShowsIt`, `refreshReadsAPriceInTheRangeOfYears` and `SpreadsheetRefreshTest.readsACellOnlyIfItHasOneReading` fail without the fix.
- **Script.** `refresh_nulls_amounts.py`, also with `--price`, `--workbook-price` and `--early-date`, exits with 1 before the fix, and with 0 after it.
- **Cost.** A new shelfmark `3.20` in a decimal column of only `3.11` to `3.19` reads as 3.2, as in the previous release.
