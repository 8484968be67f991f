# A PostgreSQL function caught a deadlock, and its view published a closed row

- **Found by.** A model reading [the fix for lock timeouts](postgres-function-sources.md). Another reproduced it.
- **Symptom.** A migration locked the table of a `SECURITY DEFINER` function, and then the view's table. `EXCEPTION WHEN OTHERS` caught the deadlock, and a `complete` answer had an embargoed row.
- **Cause.** The peer locked only the tables that its role may read, since `LOCK TABLE` needs that privilege.
- **Fix.** It prepares a query of each table that the function names, and of each descendant. That takes the same lock, needs only `USAGE` on the schema, and covers materialized views.
- **Open.** A table whose name the function computes, or whose schema the role cannot use, is not locked first. Repeating each read that blocks another session would let a waiting `REFRESH` fail every publish, so that was not built.
- **Test.** `ServerReadTest.handlerCatchesNoDeadlockOnATableThatTheRoleCannotRead` fails without the fix. `handlerCatchesNoDeadlockInDynamicSql` is expected to fail.
- **Script.** `postgres_function_catches_deadlock.py` exits with 1 before the fix, and with 0 after it. With `--dynamic` it still exits with 1.
- **Cost.** A lock on such a table now makes the member `database_error` after 2 s, as one on any other table does.
