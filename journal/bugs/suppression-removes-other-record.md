# A suppressed MARC record removed another catalog's record

- **Found by.** A model testing the fix for MARC update files.
- **Symptom.** Two catalogs in one source had a record 1 without the field 003. Suppressing one removed both.
- **Cause.** A deletion whose day of entry matched no record applied to all records with its id, since a deletion can be a stub.
- **Fix.** A suppressed record is whole, so it does not apply to one with both another day of entry and another title.
- **Test.** `XmlRefreshTest.suppressionAppliesUnlessTitleAndEntryDayDiffer` fails without the fix.
- **Script.** `suppressed_record_removes_other_book.py` exits with 1 before the fix, and with 0 after it.
- **Open.** With `--versions` it still exits with 1. Two records with one id and no different day of entry have the same fields as a record and its correction, whose title may differ too. Keeping both would publish the text that a correction has withdrawn. The same holds for a record with the status `d`, whose title and day can be dummies.
- **Cost.** The log of entries holds each MARC title during the import. Not timed.
