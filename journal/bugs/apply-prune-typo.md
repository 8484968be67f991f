# `mapping apply --prune` deleted a mapping whose file existed

- **Found by:** a model testing the clients.
- **How it showed:** A typo in the first rule's target deleted the mapping, with exit status 0.
- **Cause:** A file with any other target was skipped, and then counted as absent.
- **Fix:** A target that is no member, or that differs from the saved mapping's, is an error in `apply` and `diff`. `mapping export`, which could truncate a file on a full disk, now replaces files atomically, which `GraphMaintenanceTest.exportReplacesAFileAtomicallyAndKeepsItsPermissions` tests.
- **Test:** `GraphMaintenanceTest.appliesDirectoryAsOneVersionOrNotAtAll`.
- **Script:** `clients/apply_prune_deletes_mapping_with_file.py` and `export_truncates_file_on_full_disk.py` exit with 0, with and without `--control`.
- **Cost:** A file for a member that has left, or has not joined yet, must be moved out of the directory.
