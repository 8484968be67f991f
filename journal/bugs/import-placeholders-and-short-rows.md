# An import still dropped, merged or shifted records

- **Found by:** a model testing the fixes of answers and tools.
- **How it showed:** A first record became the header if it had `undated` or `June 1793` above dates, or `author` above other roles. With rows shorter than the header, stray quotes merged records and an unquoted comma shifted cells. A line break split a tab-separated record.
- **Cause:** Any text above a typed column, and any common name, counted as proof of a header. The other checks ignored short rows.
- **Fix:** Each of these files stops the import with the option that settles it. Still open: `Goethe,Notes` above `Schiller,Letters` has the form of a real header, so only a required option for every file could refuse it. An unquoted comma is also missed if it fills a short row, or occurs in every row.
- **Test:** Nine more files in `PeerImportCommandTest.AMBIGUOUS_FILES`. `refusesAFirstRecordWithACommonColumnName` is expected to fail.
- **Script:** `print_imports.py` shows a refusal for each of the fixed forms.
- **Cost:** More files need `--header-line` or `--quoting`.
