# `cluster up` replayed the first mappings over later changes

- **Found by:** a model testing the operator's tools.
- **How it showed:** On a reinstalled host, it undid an edit, a delete and a suspension. A typo in such a mapping also failed each `cluster up` after its repair.
- **Cause:** Each copy of the directory keeps the other hosts' `pending-mappings.json`, whose text was saved without a condition.
- **Fix:** A pending mapping is saved only if it has no history and version 1 is still retained. Its text comes from the current file.
- **Test:** `MultipleHostsTest`.
- **Script:** `cluster_up_replays_bootstrap_mappings.py`, `cluster_up_keeps_invalid_pending_mapping.py` exit with 0, with and without `--control`.
- **Cost:** Two reads for each pending mapping.
