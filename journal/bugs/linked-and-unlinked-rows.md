# A column with linked and unlinked rows crossed letters

- **Found by:** a model testing the fixes of keys; [the first fix](united-tables-lose-link.md) left it open.
- **How it showed:** A copy united `writer.code`, which was linked to `unit.code`, with `cowriter.mark`, which was not. Behind the next mapping, two letters in Box 7 gave four pairs of title and writer.
  So did one `MAKE_KEY` label that was made from all three columns.
- **Cause:** A column or key kept hidden keys only if every use read a linked column. One other use made all rows group by value.
- **Fix:** Linked uses always keep their hidden keys. An unlinked use makes a key by value, and also the key of each linked source row with its value. `KeyVariants.listMixedKeys` finds those
  rows by a `LEFT JOIN`, and offers the keys as a choice, as for lookup rows. Rows therefore meet at the target where a join at the source would pair them. The uses of a second natural key keep
  their own hidden keys, and meet those of the first by value. No path needs to know its empty columns, and no join gets an `OR`.
- **Still by value:** such a key under clause 3. [A later fix](mixed-key-under-network-scope.md) covers network scope and arguments from several tables.
- **Changed answers:** The contract kept rows apart only if every use was linked. Decision 5 outranks that. No existing case file changed.
- **Test:** `InheritedLinksTest.unfilledColumnOfAnotherNameTakesNoLinkFromACopy`, and the cases `key_copy_with_unfilled_column`, `key_copy_with_unlinked_rows`,
  `key_from_linked_and_unlinked_columns` and `key_copy_unites_two_natural_keys`. Of 150 random chains and cycles of copies with such columns, 139 failed before and none after.
- **Script:** The saves and the query of `key_copy_with_unlinked_rows` on four processes: crossed in 170d5c1c, right now.
- **Cost:** A rule with such a use has one more optional table for each linked source column. Not timed.
