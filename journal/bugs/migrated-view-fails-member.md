# A view that a migration made invalid failed every table of its member

- **Found by:** a model testing the clients and connectors. 0.2.0 has the bug too.
- **How it showed:** After one table of a `UNION` got another collation, or a column that a view compares with text became an integer, all queries had `database_error`.
- **Cause:** `ServerSchemaReader.isDefinitionError` did not list these errors, so they counted as transient failures of the database.
- **Fix:** It also lists the SQLSTATE class 3F, [a constant that its type rejects](data-error-withholds-view.md), and the errors of MariaDB and MySQL for collations, operand types and `FULLTEXT` indexes. An unlisted error still counts as transient, since it must not remove a table from the layout.
- **Test:** `ServerViewTest.viewsThatAMigrationMakesInvalidAreWithheldAlone`.
- **Script:** `invalid_view_fails_whole_member.py`.
- **Cost:** Not timed.
