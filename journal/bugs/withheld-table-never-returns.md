# A withheld table stayed withheld after its repair

- **Found by:** a model testing the connectors, and a model testing queries.
- **How it showed:** A code table that had shrunk again, or a view whose function or privilege was restored, needed a restart.
- **Cause:** Only a new hash rebuilt the schema, and these repairs do not change it.
- **Fix:** A schema with an oversized or unreadable table is rebuilt at intervals.
- **Test:** `CodeRowsTest.publishesACodeTableAgainOnceItFits`, `ServerViewTest.unreadableViewIsWithheldAloneUntilItIsRepaired`.
- **Script:** `connectors/oversized_code_table_stays_withheld.py` and `queries/restored_database_stays_withheld.py` exit with 0, with and without `--control`.
- **Cost:** Meanwhile, a rebuild every 3 s, or every minute for a table that was never published, for at most a tenth of the time.
