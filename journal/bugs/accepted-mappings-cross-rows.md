# Three kinds of accepted mapping crossed rows

- **Found by:** the journal of record keys listed it; a model testing mappings reproduced it through `PUT`.
- **Symptom:** Two letters in Box 7 gave 4 pairs of title and sender, with (a) a filter on the parent rule alone, where the box is a foreign key, (b) an attribute-value member whose subject is the shelfmark, and (c) a table-by-table copy between members without foreign keys.
- **Cause:** (a) `ambiguous_key` exempted every foreign key. (b) For records that share a value, `MergeCheck` compared single rows, and so missed rows that a key links. (c) Only one expression or a foreign key linked a column to a natural key.
- **Fix:** (a) is refused as `ambiguous_key` if the rules split the row, and `SET KEYS BY ROW` gives the right rows. (b) is refused as `merged_records`: `SharedKeyFinder` finds a key that is
  the only link between the rows of each of two records. A subject made with `MAKE_KEY` gives the right rows. Like every sample check, this needs two such records in the sample.
  (c) gives the right rows: `InheritedLinks` passes a link on through a copy. The copied key then gets clause 4, with the source's hidden key, in place of clause 1
  (see [its correction](copied-key-loses-row-identity.md)).
- **Test:** The cases `refuse_filtered_parent_foreign_key`, `refuse_attribute_value_key`, their `accept_` remedies, and `peer_scoped_table_copy`. Two cases had listed the crossed rows of (c):
  `refuse_repeated_key` and `refuse_undeclared_copy`, now `record_undeclared_copy`. Both now expect the two stored letters, and the second no refusal.
  `RefusalBenchmark` refused none of the 30 mappings of the examples, and none of 1,600 from the three profiles and an independent generator (100 peers each, seed 7).
- **Script:** `mappings/known_k1_crossed_rows.py` now exits with 0, also with `--control`.
- **Cost:** A peer can have more nodes in the planner. For 60 queries at 800 peers, a query had 69,022 rewritings in place of 68,878, and no plan was limited. Saved mappings of kinds (a) and (b) stay in force, and `network check` reports them.
