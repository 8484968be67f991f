# A MySQL view shifted a timestamp by an hour

- **Found by:** a model testing the fixes of the connectors.
- **How it showed:** At a server in Europe/Berlin, `2023-10-29 00:30` UTC read as `01:30` through each view. Tables, MariaDB and 0.2.0 were right.
- **Cause:** Sessions now have the server's zone, and MySQL passes a `TIMESTAMP` through a view as a local time, which repeats when summer time ends.
- **Fix:** The peer reads both possible times, and publishes a value only if they convert to the same one, as to a date. **Still open:** otherwise the value is NULL. `AT TIME ZONE`, a scalar subquery and a materialized view all gave the shifted time, and a session in UTC ends embargoes early.
- **Test:** `ServerViewTest.timestampOfARepeatedLocalTimeIsNeverShifted`; `mySqlViewKeepsTheTimestampOfARepeatedLocalTime` is expected to fail.
- **Script:** `view_timestamp_shifts_in_repeated_hour.py --mysql` still exits with 1: no value is shifted, but two are missing.
- **Cost:** The timestamps of two hours a year are NULL in such views.
