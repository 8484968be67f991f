# A `REVOKE` on MariaDB or MySQL took effect late, or never

- **Found by:** the model that wrote the feature, as a known gap; a model testing the connectors reproduced it, and a model testing queries found the second form.
- **How it showed:** Cached rows of a revoked table were served for about 2.5 s. After a `REVOKE` on the whole database, the table stayed readable.
- **Cause:** Privileges change no InnoDB table, and an open connection keeps its privileges on a database. A PostgreSQL connection likewise kept its role's old `search_path`.
- **Fix:** The hash of `SHOW GRANTS` is part of the change token. Each transaction compares it, or PostgreSQL's role settings, with those of the connection's start, and reconnects if they differ.
- **Test:** `ServerTokenTest.revokeEndsTheSummaryAndTheReads`, `ServerConnectionTest.changedRoleSettingReplacesOpenConnections`.
- **Script:** `connectors/known_k12_mariadb_revoke_serves_cached_rows.py` and `queries/mariadb_database_revoke_is_never_applied.py` exit with 0, with and without `--control`.
- **Cost:** One more statement for each transaction and each read of the token in MariaDB and MySQL.
