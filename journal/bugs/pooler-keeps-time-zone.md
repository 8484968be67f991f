# A view behind PgBouncer kept the old time zone after a reload

- **Found by:** a model reading the fixes of the connectors.
- **How it showed:** After `ALTER SYSTEM SET timezone` and a reload, `now()` in a view stayed in the old zone.
- **Cause:** The peer read the zone from a login, and PgBouncer repeats that of its own first login.
- **Fix:** A pooler's server session has not got the driver's zone at login, so its `reset_val` is the server's. The peer reads that.
- **Test:** `ServerViewTest.connectionBehindAPoolerFollowsAReloadedServerTimeZone` failed before.
- **Script:** `queries/pgbouncer_embargo_keeps_old_time_zone.py` exited with 1 before the fix, and with 0 after it.
- **Cost:** One more statement for each new connection.
