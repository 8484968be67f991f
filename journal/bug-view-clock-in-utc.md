# The session's UTC ended a view's embargo early

- **Found by:** a model testing the connectors, as a lead; a model testing queries reproduced it.
- **How it showed:** `embargo_until <= now()` published a row hours early.
- **Cause:** Sessions were set to UTC.
- **Fix:** They have the server's time zone, and zoned timestamps are converted when read. **Still open:** PostgreSQL's driver always sends the JVM's zone, which hides the server's `timezone` from a user without privileges; it has no option against that. The peer takes the zone of the role or database, or else `log_timezone`, which `initdb` sets alike. A server whose two settings differ needs the zone on the role.
- **Test:** `ServerViewTest.viewReadsTheClockInTheTimeZoneOfItsDatabase`; `viewReadsTheClockInAServerTimeZoneThatDiffersFromThatOfTheLog` is expected to fail.
- **Script:** `queries/utc_session_ends_embargo_early.py` exits with 0 under `--mariadb` and `--control`, and with 1 on PostgreSQL, where it sets only `timezone`.
- **Cost:** A view's local times, and the offsets in the text of a PostgreSQL range or array of timestamps, are those of that zone. Probes of timestamps read a day more at each end.
