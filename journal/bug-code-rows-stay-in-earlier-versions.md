# Open: a deleted code row stays in earlier versions

- **Found by:** a model reading the manual, which names it as a limit.
- **Cause:** Code rows are part of the layout, so each [retained](../docs/registry.md#retention-and-limits) version keeps them, and any member can read that layout.
- **Why it stays:** A query with `version` must use that version's mappings, whose rules contain the code rows. A deleted code row can be an ordinary edit or a withdrawal, and the database does not tell which.
  Removing it would give another `complete` answer under the same version. Ending the retention at each such edit would break the links to all earlier versions, for all members.
- **What would fix it:** A command that withdraws earlier versions, and compacts the log at each voter. That is a new feature, and was not tried.
- **Test:** `ManifestTest.earlierVersionHasNoWithdrawnCodeRow` is expected to fail.
