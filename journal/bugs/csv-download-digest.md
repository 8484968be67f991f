# A CSV download had another digest than its query

- **Found by.** A model testing the clients.
- **Symptom.** After a search or a click on a heading, the CSV's digest differed from that of the JSON download and of `query --format csv`.
- **Cause.** The console hashed the rows in the displayed order.
- **Fix.** Both downloads hash the answer's order.
- **Test.** The console's test "the demo's link leads to the search box, by keyboard" compares both digests after a sort, and fails without the fix.
- **Script.** `csv_download_has_other_digest.py` exits with 0.
- **Cost.** None.
