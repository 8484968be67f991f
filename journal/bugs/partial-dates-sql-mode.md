# Partial dates were lost under `NO_ZERO_IN_DATE`

- **Found by:** a model testing the connectors.
- **How it showed:** A `UNION` view read `1793-06-00` as NULL, and a filter lacked it.
- **Cause:** In that mode the server's temporary tables drop such dates.
- **Fix:** Sessions remove the mode, and `TRADITIONAL`, which implies it. Filters read dates without `GROUP BY`. `NO_ZERO_DATE` stays, since a view may rely on its NULL to hide a row.
- **Test:** `ServerProbeTest.ofPartialDatesInEachSqlMode`.
- **Script:** `connectors/partial_dates_depend_on_sql_mode.py` exits with 0, with and without `--control`.
- **Cost:** A filter's build transfers each date of the column.
