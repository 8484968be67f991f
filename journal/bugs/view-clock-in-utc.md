# The session's UTC ended a view's embargo early

- **Found by:** a model testing the connectors, as a lead; a model testing queries reproduced it.
- **How it showed:** `embargo_until <= now()` published a row hours early.
- **Cause:** Sessions were set to UTC.
- **Fix:** They have the server's time zone, and zoned timestamps are converted when read. PostgreSQL's driver always sends the JVM's zone, which hides the server's `timezone` from a user without privileges; it has no option against that. The peer takes the zone of the role or database. Without one, `PostgresTimeZones` logs in once more through the driver's private steps, and omits that parameter. A first fix took `log_timezone`, which can differ.
- **Test:** `ServerViewTest.viewReadsTheClockInTheTimeZoneOfItsDatabase` and `viewReadsTheClockInAServerTimeZoneThatDiffersFromThatOfTheLog`.
- **Script:** `queries/utc_session_ends_embargo_early.py` exits with 0 under `--mariadb` and `--control`, and on PostgreSQL. So does `embargo_variants.py`, with TLS, SCRAM, two hosts and PgBouncer. GSS encryption was not run.
- **Cost:** A view's local times, and the offsets in the text of a PostgreSQL range or array of timestamps, are those of that zone. Probes of timestamps read a day more at each end. Each new PostgreSQL connection takes a brief second one unless the role or database has a zone, and a new driver version can need a change of `PostgresTimeZones`.
