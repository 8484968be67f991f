# Clause 3 paired one letter's sender with another's addressee

- **Found by:** a model testing mappings.
- **Symptom:** A main rule with two columns beside the shelfmark, and a next mapping that splits the parties by role, gave 4 pairs in place of 2.
- **Cause:** The letter counted as a lookup row, whose variant without attributes both letters share.
- **Fix:** The rules alone cannot tell a letter with its parties from a person with a letter. So the key gets clause 2 if the other row has several values and no other key, and either
  `peer_scoped` or `SET KEYS BY ROW` applies. Otherwise it keeps clause 3, and [`merged_records`](accepted-mappings-cross-rows.md) refuses the mapping that splits the row, if the sample has two such letters.
- **Test:** The cases `key_scoped_parent_is_no_lookup`, `key_by_row_parent_is_no_lookup` and `refuse_split_below_lookup`.
- **Script:** `mappings/lookup_clause_crosses_sender_and_addressee.py` now exits with 0, also with `--control`.
- **Cost:** Under those settings, a later mapping no longer joins two such rows through their parent.
