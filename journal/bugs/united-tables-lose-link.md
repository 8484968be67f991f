# A copy that united two child tables crossed rows

- **Found by:** a model testing the fixes of keys and layouts.
- **How it showed:** A mapping copied `writer` and `cowriter` into one table, and the mapping before it filled only `writer`. Both were saved without a warning, and two letters in Box 7 gave 4 pairs of title and writer.
- **Cause:** A column inherited a link only if all rules that fill it read a linked column, even a rule that has no row on that path.
- **Fix:** An unfilled column is linked like an undeclared column of its name and type. Where a column still gets linked and unlinked rows, the linked ones keep their hidden key for joins on a `peer_scoped` key.
  [A later fix](linked-and-unlinked-rows.md) covers columns of other names, and the next mapping.
- **Test:** The cases `key_copy_with_unfilled_table` and `peer_scoped_partly_linked_column`.
- **Script:** `unfilled_table_drops_inherited_link.py` exited with 1, and now exits with 0, also with `--control`. Of 400 random chains in `fuzz_chains.py`, 175 crossed rows in release 170d5c1c, 20 before this fix and the one for copied keys, and 1 after them. So did 3 of 300 further chains with stored rows at each member. All four have the trigger of the later fix.
- **Cost:** None measured.
