# The console showed counts of one version beside the rows of another

- **Found by:** a model testing the clients.
- **How it showed:** After a save between a search's three requests, the page said "Mappings version 1, 3 rows" beside "1 letter".
- **Cause:** Each request used the version that was current when it arrived.
- **Fix:** A count whose version differs from that of the rows is repeated with theirs.
- **Test:** "the counts use the version of the rows although a mapping is saved meanwhile" in `answers.test.js`.
- **Script:** `console_counts_use_another_version.py` exits with 0.
- **Cost:** One more request for each such count.
