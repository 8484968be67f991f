# A column with two parents missed one that a view replaces

- **Found by:** a model reading the catalog fixes.
- **How it showed:** `STA` referenced `StA` in one table and `STA` in another, which a view of `peer.yaml` replaced. The join of all three was `complete` and empty.
- **Cause:** Such columns got no spelling group, so the child followed only its first parent.
- **Fix:** The view's column is a member of the group. The lookups use the index of the replaced table, after those of the other parents. Its column must be unique, since a row that the view omits could otherwise give its spelling to published rows. That case [was fixed later](spellings-without-an-index.md).
- **Test:** `SqliteKeysTest.joinsTwoParentsIfAViewReplacesOne` was expected to fail before. `ServerSchemaTest` has it too.
- **Script:** `foreign_key_leads.py` with `view_parent`, `view_parent_mariadb` and `view_parent_postgres` had no row before, and has it after.
- **Cost:** The view's column and both parents cost what a group of tables does: a lookup for each row, and an index that serves only equality. A view that changes the case of that column and keeps its collation reads in the group's spelling. Not timed.
