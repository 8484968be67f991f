# A MariaDB server with `skip-grant-tables` could not be read

- **Found by:** a model testing the fixes of the connectors.
- **How it showed:** The peer did not start. 0.2.0 did.
- **Cause:** Such a server refuses the `SHOW GRANTS` with which the peer notices a `REVOKE`.
- **Fix:** That error counts as no privileges to compare.
- **Test:** `ServerConnectionTest.readsAServerThatChecksNoPrivileges`.
- **Script:** `probe_values.py --skip-grant-tables` exits with 0.
- **Cost:** None.
