# `cluster up` saved a deferred mapping whose file was deleted

- **Found by.** A model testing the operator's tools, as a lead.
- **Symptom.** The file was deleted between `cluster init` and the first `cluster up`, and its rows arrived.
- **Cause.** The command took edits from the files, and otherwise the text that `cluster init` had stored.
- **Fix.** It skips and reports such a mapping. A host without a `mappings` directory still uses the stored texts.
- **Test.** `EditedNetworkOnHostsTest.deferredMappingWhoseFileWasDeletedIsNotSaved`.
- **Script.** `deleted_pending_mapping_is_saved.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** None.
