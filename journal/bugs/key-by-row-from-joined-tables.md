# `SET KEYS BY ROW` was ignored for a key from two joined tables

- **Found by:** a model testing the queries.
- **How it showed:** Two rules built a shelfmark from the code of a fonds and the box of a letter. Two letters in one box got each other's sender, and under network scope so did those of two archives. The save gave no warning.
- **Cause:** `KeyClassifier` gave clause 4 to every key that reads several rows, and did not report it as ambiguous.
- **Fix:** Under `SET KEYS BY ROW`, such a key can get clause 2, and then holds the whole row of each table that it reads. If it is also made from other columns, it is refused like a key from one table.
- **Changed answers:** Saved mappings with this setting and such a key now keep those rows apart. It never gets clause 3. Without the setting it is [refused](joined-key-groups-by-value.md).
- **Test:** The case `key_by_row_from_joined_tables`.
- **Script:** `keys_by_row_ignored_for_key_from_two_tables.py` and `network_scope_key_from_two_tables_crosses_rows.py`.
- **Cost:** Not timed.
