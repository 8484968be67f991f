# A key from scoped and undeclared columns crossed archives

- **Found by:** a model testing [the fix for such keys](linked-and-unlinked-rows.md), after its author suspected it.
- **How it showed:** A network-scoped mapping made one label from a `peer_scoped` shelfmark and from an undeclared column. Box 7 of each archive got the writers of all. In any mapping, two letters in one box crossed if a use read linked columns of two tables.
- **Cause:** `KeyVariants` fell back to grouping by value in both cases.
- **Fix:** The join by which an unlinked use finds hidden keys now also runs under network scope, where it holds within one path, as in a query. It adds one optional table for each table that the linked use reads.
- **Left:** A single argument that combines linked columns of two tables. [A later fix](key-argument-from-two-tables.md) covers it.
- **Test:** The cases `key_mixed_under_network_scope` and `key_mixed_from_several_tables`.
- **Script:** The saves and queries of those cases on processes.
- **Cost:** Not timed.
