# The child tables of a withheld table crossed rows

- **Found by:** a model testing mappings.
- **Symptom:** After a column that `peer.yaml` names was renamed, `complete` answers had 9 and 5 pairs of sender and addressee in place of 3.
- **Cause:** `SchemaBuilder` dropped the references to the withheld table, and with them the natural key and its scope.
- **Fix:** A table is withheld too if it references the natural key of a table that an error withholds, or has its records. If a `peer_scoped` key is simply
  not published, the first of several foreign keys to it takes its place and scope.
- **Test:** `CatalogTest.withholdsTheTablesWhoseKeysOrRecordsNeedAWithheldTable` and `keepsTheScopeOfForeignKeysToAnUnpublishedKey`.
- **Script:** `mappings/withheld_parent_table_crosses_rows.py` now exits with 0, also with `--control`.
- **Cost:** Availability: one error can withhold several tables.
