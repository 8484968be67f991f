# `peer import` rewrote identifiers

- **Found by:** a model testing the operator's tools.
- **How it showed:** `3.11.4045` became a date, `1793-00-15` the year 1793, and `1962.000` the number 1962.
- **Cause:** Day-first dates, periods and fractions of zeros were never taken for identifiers.
- **Fix:** The import stops at a numeric date outside 1400 to 2099, a day without a month, and three or more zeros as a fraction. A column of shelfmarks that are all valid dates of those years is still read as dates.
- **Test:** `PeerImportCommandTest.ambiguousFileIsRefusedWithTheOptionThatSettlesIt`.
- **Script:** `operations/import_rewrites_identifiers.py` exits with 0, with and without `--control`.
- **Cost:** Earlier dates in the form `1.2.1001` need `--type` or `--date-format`.
