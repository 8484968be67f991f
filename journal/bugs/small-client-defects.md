# Smaller defects of the clients

- **Found by:** a model testing the clients.
- **How it showed:** `SET peerquery.allow_partial = on` survived an error in its own batch. A number of over 1,000 digits gave `XX000`. `pg_backend_pid()` was missing. `query --format json` exited with 0 on truncated JSON, and took SQL with a leading comment for an option.
- **Cause:** There was no implicit transaction; Jackson's default limits were below ours; the command parsed only up to `status`.
- **Fix:** An error undoes the settings of its implicit transaction, `Json.MAPPER` has higher limits, and the command reads the whole response. An argument with a leading comment line is positional.
- **Test:** `PostgresServerTest.errorUndoesTheSettingsOfItsImplicitTransaction`, `returnsANumberWithTheMostDigits` and `backendPidIsThatOfTheCancelKey`; `ClientCommandTest.truncatedJsonIsAnError` and `sqlCanStartWithAComment`.
- **Script:** None; each test reproduced its defect.
- **Cost:** `query --format json` scans the response once.
- **Left:** The operators of queries without a table have [their own fix](postgres-operators.md). Four reports were judged from the code, and kept: the JVM cannot tell U+FFFD in an argument from an invalid byte, so it needs a JSON escape in `--params`; malformed `--params` exits with 1, which the help allows; JDBC's `setDate` on a text column sends untyped text, which cannot be told from a search for that text; and node-postgres's `Date` is a timestamp, which is refused with an error.
