# A locale with other digits broke the peer's SQL

- **Found by:** a model testing the clients and connectors.
- **How it showed:** Under `ar_EG`, a publish failed with `no such column`, and prefix searches and case-insensitive foreign keys gave `database_error`. 0.2.0 has it.
- **Cause:** `%d` formats with the digits of the default locale, also in SQL.
- **Fix:** The peer and the command line set their default locale at the start, which also covers their libraries. The encoding still follows the environment.
- **Test:** `ClusterLocaleTest.peerWritesSqlWithAsciiDigits` failed before.
- **Script:** `locale_digits_break_generated_sql.py`.
- **Cost:** Messages of the JDK and the drivers are in English everywhere, as the peer's own are.
