# `peer import` took a record or a title for the header

- **Found by:** a model testing the operator's tools.
- **How it showed:** `1793-06` above whole dates, `12.5` above integers, or any first record of a file of text became column names.
- **Cause:** A name was compared only with its column's exact format, and files of text were not checked.
- **Fix:** `HeaderCheck` also stops at a name with more digits than letters. Above text alone, it needs evidence for a header: a common column name, or a letter case that the values lack. Stopping at every file of text would have refused ordinary input. A first record that looks like a header by these rules still passes, and the output prints it.
- **Test:** `PeerImportCommandTest.ambiguousFileIsRefusedWithTheOptionThatSettlesIt`.
- **Script:** `operations/import_drops_first_record.py` exits with 0, with and without `--control`.
- **Cost:** Some files of text, and headers such as `FY2020`, need `--header-line 1`.
