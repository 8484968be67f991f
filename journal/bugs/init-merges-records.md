# `peer init` made letters part of their correspondent's record

- **Found by:** a model testing mappings.
- **Symptom:** `COUNT(*)` was 5 for 60 letters, and `RECORD_ID` named the correspondent.
- **Cause:** `KeyAdvisor` put a guess from English names in force.
- **Fix:** `records` for a foreign key is a proposal. It remains a setting for a table whose primary key is that foreign key and a language. Two assertions of `ConfigDraftTest` that expected settings now expect proposals.
- **Test:** `ConfigDraftTest.onlyProposesRecordsThatCouldMergeLetters`.
- **Script:** `mappings/init_counts_letters_as_correspondents.py` now exits with 0, also with `--control`. So does `tools/import_draft_merges_unrelated_records.py`, in which a model testing the tools found the same for an inferred reference.
- **Cost:** An administrator has more proposals to accept. Without them a count can be too high, of which the answer warns.
