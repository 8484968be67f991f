# Two primary keys that differ only in Unicode normal form merged

- **Found by:** a model testing the connectors. 0.2.0 has it.
- **How it showed:** A text primary key held `Müller_1` once composed and once decomposed. `COUNT(*)` was 1 for the two rows.
- **Cause:** Text is read in NFC, so the two keys are one value, but the layout still declared the column a primary key.
- **Fix:** The table loses its key, as for `7` and `007`. Three of the engines have no SQL function for NFC, and a scan after each commit would time out. But one of two such keys is not in NFC.
  So `NormalFormMonitor` collects those among the keys that a subquery or an export reads, and looks up their other spellings through the key's index, in the same snapshot.
  A start does that for the first 10,000 rows, so that the key of a small table does not return with each restart. In a larger table it can return until its first reader meets the pair and gets `layout_changed`.
- **Not changed:** Each of the two rows still joins the other's child rows. That follows from the rule that both spellings are one value, on which searches and joins between members rely.
- **Test:** `SqliteKeysTest.primaryKeyInTwoNormalFormsStaysUnique` was expected to fail before. `primaryKeyEndsWithItsSecondNormalForm`, there and in `ServerSchemaTest`, has a later commit, and `SnapshotStoreTest.exportEndsAPrimaryKeyInTwoNormalForms` a publish.
- **Script:** `normal_forms.py` counted 1 before and 2 after, on SQLite, PostgreSQL, MariaDB and a snapshot member. `primary_keys_in_two_normal_forms_merge.py` also expects separate joins, and so was not rerun.
- **Cost:** With 200,000 decomposed keys on a loaded machine, `COUNT(*)` took 4.5 to 7.1 s against 2.2 to 2.8 s, in the second of two runs on each engine. Lookups of one row stayed under 100 ms. Keys in NFC cause no lookup. The sample at the start was not timed, and ends after 10 s.
