# A boolean column that was cast to text was 1

- **Found by:** the model that fixed [boolean expressions](postgres-left-operands.md).
- **How it showed:** In queries of the system catalogs, `attnotnull::text` was `0`, and so was a false condition from a subquery in `FROM`.
- **Cause:** The translator resolved no names.
- **Fix:** `BooleanColumns` takes a name for a boolean if each catalog column and each subquery's alias of that name is one.
- **Limits:** Scopes and lists of column names are not resolved, so a name that also stands for another type still gives 1 or 0.
- **Test:** `PostgresServerTest.booleanColumnCastToTextIsAWord` was expected to fail, but its query named no catalog and was refused. It now reads `pg_roles`. `expressionWithoutATableHasItsPostgresValue` has further cases, two of which failed with 1 or 0 before.
- **Script:** None.
- **Cost:** Not timed.
