# A key from joined tables grouped by value unasked

- **Found by:** a model reading [an earlier fix](key-by-row-from-joined-tables.md).
- **How it showed:** Under `SET KEYS BY ROW` without a parent rule, `MAKE_KEY('l', f.code, l.box)` gave 4 pairs of title and sender for 2, in a `complete` answer. So did a key from one table if the sender
  came from a joined one, and a key from two tables without `SET KEYS`, by the reference evaluator. Only the sample check stopped those saves.
- **Cause:** The test for a split row read one source row, and the test for ambiguity skipped keys from several.
- **Fix:** A split covers all rows of the key, and under `SET KEYS BY ROW` one side can be a joined row. Without `SET KEYS`, a key from joined tables is refused as `ambiguous_key` unless keys of the source
  determine its rows. Both remedies save. Clause 2 by default was rejected, because it would silently split the sheets that saved mappings merge on purpose.
- **Changed answers:** Saved mappings with `SET KEYS BY ROW` and such a key keep those rows apart. Those without `SET KEYS` stay in force and can still cross rows; `network check` reports them.
- **Rejected:** Letting both sides of a split be joined rows. It gave clause 2 to keys of institutions in three generated mappings. [A later fix](key-between-joined-rows.md) covers rules without a common column.
- **Test:** The case `key_by_row_without_parent`, and `KeyCheckTest.refusesAKeyFromJoinedTablesUntilTheMappingDecides`.
- **Script:** The saves and queries of that case on processes failed before and pass now.
- **Cost:** Not timed.
