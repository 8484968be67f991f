# A schema swap in PostgreSQL mixed old and new rows

- **Found by:** a model testing the connectors; a model testing queries reproduced the enum case.
- **How it showed:** A `complete` join gave letters the wrong sender.
- **Cause:** The validation of a snapshot missed catalog changes that lock no table.
- **Fix:** It also covers schemas, columns, new inheritance, policies, enum values and functions. A publish uses the same validation.
- **Test:** `ServerSnapshotTest.catalogChangeThatLocksNoTableInvalidatesTheSnapshot`; policies have none.
- **Script:** `connectors/postgres_schema_swap_mixes_rows.py` and `queries/postgres_enum_rename_mixes_states.py` exit with 0, with and without `--control`.
- **Cost:** Replacing or dropping any function or enum value of the database restarts running subqueries and exports.
