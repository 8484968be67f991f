# A table's old definition was applied to its new rows

- **Found by:** the model that wrote the feature, as a known gap; a model testing the connectors reproduced it, and a model testing queries found the case of keys.
- **How it showed:** For a second or more, a table that became foreign kept its state id, and a dropped primary key still merged rows.
- **Cause:** The schema is hashed at intervals, and between them only column names and types were compared.
- **Fix:** Unless the change token shows no commit since the last hash, a snapshot compares the hash of each table that it has read. The tables below a view are not compared.
- **Test:** `ServerSnapshotTest.tableThatBecameVolatileSinceTheDigestInvalidatesTheSnapshot` and `keyThatChangedSinceTheDigestInvalidatesTheSnapshot`.
- **Script:** `connectors/known_k11_postgres_foreign_table_keeps_state_id.py` and `queries/key_change_is_noticed_late.py` exit with 0, with and without `--control`.
- **Cost:** One catalog statement for each table of a transaction, after a commit or on a server without a token. Its time was not measured.
