# A function in a catalog query ended the peer, or blocked all such queries

- **Found by:** a model testing the fixes of the clients.
- **How it showed:** `array_to_string` with two arguments of 16 kB gave `OutOfMemoryError`. After a regular expression such as `(((){100000}){100000}){100000}`, or 500 calls of `trim`, other sessions' `SELECT 1` timed out.
- **Cause:** SQLite checks a result's length only once it is built, and no deadline within one row. A regular expression checked the deadline only when it read a character.
- **Fix:** Each call checks the deadline, `trim` and `replace` are such calls, and a joined text is measured first. `BoundedRegex` bounds the work between two reads. RE2/J 1.8 was tried instead, but did not finish `(?i)` with U+1C80 in 4 s.
- **Test:** `PostgresServerTest.regularExpressionThatReadsNoCharacterIsBounded`, `catalogFunctionsCheckTheLengthBeforeTheyBuildAText` and `timeoutStopsTheFunctionsOfOneCatalogRow`.
- **Script:** `one_request_harms_peers.py` with `catalog_array`, `catalog_regex`, `catalog_regex_branches` and `catalog_trim`: exit status 0, with and without `--control`.
- **Cost:** A catalog query's regular expression may have about 20 quantifiers and groups of alternatives, and no `\Q`.
