# A short catalog query took gigabytes and ignored its timeout

- **Found by:** a model testing the clients.
- **How it showed:** 23 nested subqueries took 15 s and 3 GiB, and other sessions waited as long.
- **Cause:** SQLite copies expressions while it prepares a query: for merged subqueries, aliases, column numbers and `BETWEEN`. Nothing interrupts that, and its heap limit would apply to the member's database too.
- **Fix:** Each subquery gets an `OFFSET`, which prevents the merge. `QueryExpansion` bounds the copies for aliases and numbers, and a limit of 100,000 instructions those for `BETWEEN`. Sessions wait for the catalog's thread under their own timeout and cancellation.
- **Test:** `PostgresServerTest.nestedCatalogQueriesDoNotExpandExponentially` and `timeoutCoversTheLayoutReadAndCatalogQueries`.
- **Script:** `clients/catalog_query_exhausts_memory.py`: exit status 0, with and without `--control`; the query returns its rows. Fourteen listing commands of psql and SQLAlchemy's reflection still work.
- **Cost:** A catalog query cannot have a `WINDOW` clause.
