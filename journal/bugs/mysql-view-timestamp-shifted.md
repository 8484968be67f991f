# A MySQL view shifted a timestamp by an hour

- **Found by:** a model testing the fixes of the connectors.
- **How it showed:** At a server in Europe/Berlin, `2023-10-29 00:30` UTC read as `01:30` through each view. Tables, MariaDB and 0.2.0 were right.
- **Cause:** Sessions now have the server's zone, and MySQL passes a `TIMESTAMP` through a view as a local time, which repeats when summer time ends.
- **Fix:** The peer reads both possible times, and publishes a value only if they convert to the same one, as to a date. Otherwise the value was NULL, until [a later fix](mysql-view-timestamp-missing.md). `AT TIME ZONE`, a scalar subquery and a materialized view all gave the shifted time, and a session in UTC ends embargoes early.
- **Test:** `ServerViewTest.timestampOfARepeatedLocalTimeIsNeverShifted`.
- **Script:** `view_timestamp_shifts_in_repeated_hour.py --mysql` then still exited with 1: no value was shifted, but two were missing.
- **Cost:** The timestamps of two hours a year are NULL in such views.
