# `peer import` merged the records between two ditto marks

- **Found by:** a model testing the operator's tools.
- **How it showed:** Six records became two, with exit status 0.
- **Cause:** The check for literal quotes needed exactly the header's number of delimiters on each line.
- **Fix:** The import stops at quotes that could each be a whole cell, allows for closing delimiters, and stops at needless quotes in a file with `|`.
- **Test:** `PeerImportCommandTest.ambiguousFileIsRefusedWithTheOptionThatSettlesIt`.
- **Script:** `operations/import_merges_records_at_ditto_marks.py` exits with 0, with and without `--control`.
- **Cost:** A quoted cell that both starts and ends with a delimiter or a line break needs `--quoting`.
