# Open PostgreSQL connections kept a replaced server time zone

- **Found by:** a model testing the follow-up fixes.
- **How it showed:** After `ALTER SYSTEM SET timezone` and a reload, a view that compares `now()` with a local time published an embargoed row.
- **Cause:** A connection read the zone only at its start.
- **Fix:** It reads the zone again when `pg_conf_load_time()` advances, and is replaced if the zone differs. A reload behind PgBouncer, which may report a cached zone, was not tested.
- **Test:** `ServerViewTest.openConnectionFollowsAReloadedServerTimeZone`. The test server now has its zone in `postgresql.conf`, since no reload overrides the command line.
- **Script:** `changed_server_zone_ends_embargo.py` exits with 0, also under `--control`.
- **Cost:** One brief further connection for each open one after a reload.
