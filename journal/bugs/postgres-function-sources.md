# A PostgreSQL function read what the peer had neither locked nor accepted

- **Found by.** Models testing the connectors and the accepted layout.
- **Symptom.** During a migration, a view whose function has `EXCEPTION WHEN OTHERS` published an embargoed row. A new column of a function's table was published without being accepted.
- **Cause.** The handler caught the peer's lock timeout of 100 ms. The catalog does not record what a function reads.
- **Fix.** `FunctionSources` follows the names through views, policies and functions. If one can catch errors, its tables are locked first, and the rows are read without a lock timeout. The tables' columns are recorded with the view's other sources, and compared in each transaction. Dynamic SQL is not followed, and MariaDB and MySQL show no definitions.
- **Test.** `ServerReadTest.handlerOfAFunctionCatchesNoLockTimeout` and `ServerMigrationTest.viewIsWithheldIfANewColumnCanChangeWhatItsFunctionReads` fail without the fix.
- **Script.** `postgres_lock_timeout_changes_view.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** In a database with a function, the median lookup over HTTP took 26.9 ms for 21.5 in a plain view, and 30.2 ms for 19.7 in one that calls it. A table that is not locked first can be [part of a deadlock](postgres-function-catches-deadlock.md). The record of a function's tables begins at the upgrade.
