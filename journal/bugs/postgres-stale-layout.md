# The PostgreSQL port used the old layout for a second

- **Found by:** a model testing the clients.
- **How it showed:** A query on a newly accepted column got `42601`.
- **Cause:** The layout was cached for 1 s.
- **Fix:** Each statement uses a read that began after it. Concurrent statements share reads, of which one runs at a time.
- **Test:** `PostgresServerTest.eachStatementUsesTheCurrentLayout`.
- **Script:** `clients/postgres_uses_stale_layout.py`: exit status 0, with and without `--control`.
- **Cost:** A round trip to the voters for each statement. On loopback, the median of 1,000 one-row queries rose from 8.0 to 9.6 ms against the release, in one run at a load average of about 50.
