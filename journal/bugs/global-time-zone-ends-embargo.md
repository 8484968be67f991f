# A view's embargo ended early after `SET GLOBAL time_zone`

- **Found by:** a model testing queries.
- **How it showed:** After the zone of a MariaDB or MySQL server changed from UTC to -08:00, a view with `embargo_end <= now()` published a letter six hours early.
- **Cause:** The peer set the zone once for each connection.
- **Fix:** It sets it for each transaction.
- **Test:** `ServerViewTest.openConnectionFollowsAChangedGlobalTimeZone` failed before.
- **Script:** `queries/mariadb_embargo_keeps_old_time_zone.py` exited with 1 before the fix, and with 0 after it.
- **Cost:** One more round trip for each transaction. Not timed.
