# A slow prefix search on MySQL blocked every new connection

- **Found by:** a model testing the clients and connectors. 0.2.0 does not have it.
- **How it showed:** `LIKE 'Goe%'` on 2 million rows was always `database_error`. Its statement could not be cancelled, and other queries failed while it ran.
- **Cause:** Each connection and cancellation reads `information_schema.processlist`. MySQL fails that while a listed statement has a character above U+FFFF, as the bound of each prefix search does.
- **Fix:** On that error, `MariaDbBackend` reads `SHOW PROCESSLIST`. It is not the first choice, since a proxy may answer it itself.
- **Test:** `ServerViewTest.slowPrefixSearchBlocksNoConnectionAndIsCancelled` failed before.
- **Script:** `mysql_prefix_search_blocks_connections.py`, `mysql_prefix_search_on_large_table.py`.
- **Cost:** One more statement for each connection and cancellation. Not timed.
