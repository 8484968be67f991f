# A bad value removed a view from the layout and the snapshot

- **Found by:** a model testing the fix of [views that a migration makes invalid](migrated-view-fails-member.md). 0.2.0 does not have the bug.
- **How it showed:** A PostgreSQL view filtered by a `STABLE` function that casts a setting to an integer. After a typo in that setting, a publish succeeded without the view and broke its mapping until the next publish. 0.2.0 fails the publish and keeps its snapshot.
- **Cause:** The server calls such a function while it plans the view, and `ServerSchemaReader.isDefinitionError` counted all of the SQLSTATE classes 21 and 22.
- **Fix:** Class 22 counts only if PostgreSQL reports a position in the statement, as for a constant. Of class 21, only the errors of MariaDB and MySQL for a width count.
- **Test:** `ServerViewTest.viewThatFailsOnItsDataStaysInTheLayout` failed before.
- **Script:** `data_error_mapping.py`.
- **Cost:** As in 0.2.0, a live member that reads its schema while such a value is stored answers `database_error` for all tables. Not timed.
