# Two composite foreign keys to one table lost joined rows

- **Found by:** a model testing the clients and connectors. 0.2.0 has the bug too.
- **How it showed:** A letter's sender and recipient spelled their common column `fonds` as `StA` and `STA`. One of the two joins lost the letter in a `complete` answer, in all engines.
- **Cause:** `SpellingGroups` counted a column's parent columns, not its keys, so the column followed only its first key.
- **Fix:** Two different keys to a column that is not unique form a spelling group.
- **Test:** `joinsTwoCompositeKeysToOneTable` of `SqliteKeysTest` and `ServerSchemaTest`.
- **Script:** `two_composite_keys_to_one_parent_lose_rows.py`.
- **Cost:** Such a parent column now reads in one spelling, by a lookup for each row, and is probed only for keys. Not timed.
- **Open:** Without an index that starts with each referenced column, the rows are still lost, as in a hierarchy. A model found that with random foreign keys, and attempted no fix. `SqliteKeysTest.joinsTwoKeysToOneTableWhoseTextColumnStartsNoIndex` is expected to fail.
