# Ordinary data failed PostgreSQL publishes and conditions for good

- **Found by.** A model testing the clients and connectors.
- **Symptom.** Long texts after short ones failed each publish, and so did a materialized view that is refreshed often. A view that casts the values of one attribute failed each condition on them.
- **Cause.** A fetch of 512 rows exceeded the driver's buffer. A publish locked a relation only when it reached it, and took a concurrent refresh for a replacement. The server moved the condition below the view's join.
- **Fix.** After such an error, `PostgresReads` divides the table's fetch size by 16, or puts the view behind `OFFSET 0` for a minute. A publish locks all its tables first. A materialized view with the same name and file is not replaced.
- **Test.** `ServerExportTest.longTextsAfterShortOnesFailNoExport`, `refreshesOfAMaterializedViewFailNoExport` and `ServerReadTest.conditionCastsNoRowThatTheViewOmits` fail without the fix.
- **Script.** `postgres_long_texts_fail_reads.py`, `postgres_materialized_view_fails_publish.py`, `postgres_view_cast_fails_conditions.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** A read or publish starts again after the first error. A plain `REFRESH` waits for a publish. Conditions on the cast column scan the view.
