# A name in an SQLite view was bound to another column

- **Found by:** the model that fixed [repeated names](new-column-takes-accepted-name.md).
- **How it showed:** `SELECT note FROM (SELECT * FROM a JOIN b)` published `b.note`. After `ALTER TABLE a ADD note`, other members read `a.note`. Dropping the first of two `note` columns gave the accepted name to the second.
- **Cause:** Acceptance is by name, and SQLite binds a repeated name to its first column.
- **Fix:** `accepted-layout.json` records the columns of the tables that each SQLite view names. When they differ, `ViewBindings` compiles each column of the view under the recorded and the current names, in two empty databases, and the column is withheld if the bytecode differs. SQLite's column metadata was not used, since it has no origin for an expression, a join or a filter. Nor is bytecode stored, since it changes with indexes and driver versions.
- **Limits:** A view that does not compile on empty tables, as with the arguments of a virtual table, is withheld whole if a changed column has the name of another table's. The record begins at the first start of this release.
- **Test:** `AcceptanceTest.newColumnOfASubqueryDoesNotTakeAnAcceptedName` was expected to fail. `withholdsAReboundColumnUntilItIsAccepted` and `droppedColumnDoesNotPassItsAcceptedNameOn` are among the new ones.
- **Script:** `view_name_is_rebound.py`.
- **Cost:** Release 0.2.0 cannot read the file's new `sources` field, and asks to delete the file. Not timed.
