# The draft of `peer init` withheld a listed table

- **Found by:** a model testing the operator's tools.
- **Symptom:** Only an unlisted table referenced `letter.shelfmark`, and the peer published nothing.
- **Cause:** The draft counted the foreign keys of all tables, and the check of `peer_scoped` only published ones.
- **Fix:** The check accepts a foreign key of any readable table.
- **Test:** `ConfigDraftTest.publishesATableWhoseScopedKeyOnlyAnUnlistedTableReferences`.
- **Script:** `tools/init_draft_withholds_listed_table.py` now exits with 0, also with `--control`.
- **Not reproduced:** A script for a drafted table that is withheld failed once in nine runs under load; it and its output are lost. A new script for this case passed 27 of 27 runs on a busy machine.
- **Cost:** None.
