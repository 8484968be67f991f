# An empty update file blocked deletions, and growth hid an emptied file

- **Found by.** A model testing the fix for [incomplete sources](refresh-reads-incomplete-source.md).
- **Symptom.** A new MARC file without records beside a file with one deletion failed every refresh, so the deleted record stayed published. So did an always empty file once an upgrade omitted a draft. In turn, a file that a failed export had emptied lost its records if another file gained as many.
- **Cause.** The check blamed any new empty file for any drop of the table's row count.
- **Fix.** The state file names the XML files of the last import. An empty file is suspected only if it had records, or if such a file is gone. The refresh then fails if a stored id is neither in the files nor deleted by them. Unchanged bytes are never suspected.
- **Test.** `XmlRefreshTest.emptyUpdateFileBlocksNoWithdrawal`, `emptyFileThatAnEarlierReleaseImportedBlocksNoRefresh` and `keepsTheCatalogIfOneFileIsEmptiedWhileAnotherGrows` fail without the fix.
- **Script.** `empty_update_file_blocks_deletion.py`, also with `--upgrade`, and `growth_hides_emptied_file.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** One line of `catalog.db.import` for each XML file, and one lookup for each record if a file is suspected. Not timed.
