# `SET KEYS BY ROW` was ignored for two roles of one joined table

- **Found by:** a model testing [an earlier fix](key-by-row-beside-common-column.md).
- **How it showed:** Two rules made `MAKE_KEY('l', l.box)`, and wrote `party.name` for the roles `from` and `to`. Two letters in one box gave 4 pairs for 2 in a `complete` answer.
  So did two foreign keys to one table of persons, and two rules with a common column of the letter if a third rule wrote one of their tables.
- **Cause:** A joined column was identified by its table alone, so both rules seemed to write the same one.
- **Fix:** It is also identified by the conditions that select its row. It counts twice if each rule has a condition that the other lacks. The target tables are compared for each pair of rules.
- **Changed answers:** Saved mappings with `SET KEYS BY ROW` and such a key keep those rows apart. The clauses and compiled rules of about 7,900 generated, example and case mappings are unchanged.
- **Left:** One rule writes the key's value alone, and two rules relate the key to another key in one table. Counting those roles was built, and gave clause 2 to the persons of 24 generated mappings, which are keyed by name on purpose.
  The two forms are equal up to the names of tables and columns. `CaseFilesTest.keyByRowKeepsRolesApartThatRelateTwoKeys` is expected to fail. Make the key from the letter's primary key.
- **Test:** The cases `key_by_row_between_roles`, `key_by_row_between_joined_roles` and `key_by_row_beside_third_rule`.
- **Script:** `explore_joined_variants.py` on processes gives no crossed pair for this form. The saves of the first two cases were refused as `merged_records` before, and they pass now.
- **Cost:** Not timed.
