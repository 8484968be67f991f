# `mapping export` reset permissions and deleted a file

- **Found by:** a model testing the fixes of answers and tools.
- **How it showed:** A file with mode 660 got 644 and another owner, and `NAME.sql.tmp` beside it was deleted.
- **Cause:** The atomic replacement used a new file of that fixed name.
- **Fix:** The temporary file has a unique name and the attributes of the file that it replaces.
- **Test:** `GraphMaintenanceTest.exportReplacesAFileAtomicallyAndKeepsItsPermissions`.
- **Script:** `probe_tools.py` shows the mode, the owner and the other file unchanged.
- **Cost:** None.
