# Two primary keys that differ only in Unicode normal form merge (open)

- **Found by:** a model testing the connectors. 0.2.0 has it.
- **How it showed:** A text primary key held `Müller_1` once composed and once decomposed. `COUNT(*)` was 1 for the two rows, and a join paired each letter with the other's sender.
- **Cause:** Text is read in NFC, so the two keys are one value, but the layout still declares the column a primary key.
- **Why it is open:** Two designs were considered, and neither was built.
  - The join follows from the rule that both spellings are one value. Ending the key, as for `7` and `007`, would correct only the count. Keeping the rows apart needs keys that are not normalized, which would separate an umlaut from its other spelling in searches and in joins between members.
  - A `Schema.KeyCheck` is SQL, and SQLite, MariaDB and MySQL have no function for NFC. So the peer would have to read every text primary key, at its start and after commits. A `KeyMonitor` could limit that to subqueries that meet a decomposed key, but a table of decomposed file names would still be scanned after each commit.
- **Test:** `SqliteKeysTest.primaryKeyInTwoNormalFormsStaysUnique`, expected to fail. Script: `primary_keys_in_two_normal_forms_merge.py`.
