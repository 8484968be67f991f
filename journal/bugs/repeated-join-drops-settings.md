# Repeating `peer join` dropped settings

- **Found by:** a model testing the operator's tools.
- **How it showed:** `listen_port` and `postgres_port` vanished from peer.properties.
- **Cause:** The file was written from the options alone, before the join was accepted.
- **Fix:** An absent option keeps its saved value, and the file is written after the join.
- **Test:** `MembershipCommandTest`.
- **Script:** `operations/repeated_join_drops_settings.py` exits with 0, with and without `--control`.
- **Cost:** A damaged peer.properties must be deleted before the join.
