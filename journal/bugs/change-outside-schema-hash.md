# A change outside the schema's hash failed a table for good

- **Found by:** a model testing the connectors.
- **How it showed:** After `ADD GENERATED ... AS IDENTITY`, each query was `database_error`.
- **Cause:** The driver's type names differed from the stored ones, and nothing rebuilt the schema.
- **Fix:** Each such mismatch changes the hash.
- **Test:** `ServerSnapshotTest.changeOutsideTheDigestRebuildsTheSchema`.
- **Script:** `connectors/postgres_identity_change_fails_table.py` exits with 0, with and without `--control`.
- **Cost:** None.
