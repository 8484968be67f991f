# MySQL's `NULLIF` of a `TIMESTAMP` read in local time

- **Found by:** a model testing the connectors.
- **How it showed:** On a server at +02:00, a view's `NULLIF(scanned, '1999-01-01 00:00:00')` gave `2020-07-02 01:30:00` for `2020-07-01 23:30:00` UTC. MariaDB and release 0.2.0 gave UTC.
- **Cause:** Views run in the server's zone, and MySQL's `NULLIF` has a text type, so the peer did not convert it.
- **Fix:** In a view of `peer.yaml`, `MySqlNullIfRewriter` replaces a call with the equivalent `CASE` if that makes a column a `TIMESTAMP`.
- **Other functions:** Of 24 expressions on both servers, `NULLIF` alone is a `TIMESTAMP` in MariaDB and not in MySQL. `COALESCE`, `IFNULL`, `IF` or `GREATEST` with a text literal, `COALESCE` with a `DATETIME` or `now()`, and `+ INTERVAL` have no zone on either, and give local time as they do in the database. The manual says so.
- **Open:** The SELECT privilege shows no stored view's SQL, and the column's metadata equals that of `NULLIF` of a `DATETIME`, which must not be converted. `ServerViewNullIfTest.mySqlStoredViewReadsATimestampInUtc` is expected to fail. A call without an alias is not replaced either, since its text names the column.
- **Test:** `ServerViewNullIfTest.timestampReadsInUtc` and `groupedTimestampReadsInUtc` failed before.
- **Script:** `mysql_nullif_timestamp_reads_in_local_time.py`.
- **Cost:** One more statement to describe a MySQL view with `NULLIF`, and one for each call if any is replaced. Not timed.
