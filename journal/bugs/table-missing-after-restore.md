# A table stayed out of the layout after a dump was restored

- **Found by:** a model testing the connectors.
- **How it showed:** Queries got "publishes no table", and `status` named no problem.
- **Cause:** Two. An incomplete schema was stored under an earlier transaction's hash. And the next hash was due after 100 times the duration of the last, which included a lock wait of 2 s. The script still failed, in both runs, with only the first fixed.
- **Fix:** A schema has the hash and the table list of its own read. The interval grows only with an unchanged hash, and at most doubles.
- **Test:** `ServerSnapshotTest.schemaIsStoredUnderTheDigestOfItsOwnRead` and `lockWaitDoesNotPostponeTheNextDigest`. `sessionThatAwaitsAnotherOnesSchemaBlocksNoRename` passed an invented hash, which is no longer stored; it now creates a table, with the same assertions.
- **Script:** `connectors/mariadb_dump_restore_withholds_table.py` exits with 0, with and without `--control`.
- **Cost:** One more hash for each rebuild.
