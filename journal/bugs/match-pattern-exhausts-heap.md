# A pattern of `MATCH` ended the asking peer

- **Found by:** a model testing the fixes of the clients.
- **How it showed:** A parameter of 40,000 times U+FDFA, concatenated 100 times, gave `OutOfMemoryError` on the PostgreSQL port.
- **Cause:** That character decomposes to 18. The limit of 32 words counted distinct words, after all were built.
- **Fix:** The length is checked first.
- **Test:** `QueryParserTest.refusesALongPatternOfFewDistinctWords`.
- **Script:** `one_request_harms_peers.py` with `match_expansion`: exit status 0, with and without `--control`.
- **Cost:** A pattern of more than 4,096 characters gets 413.
