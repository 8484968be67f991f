# A text key that was published as a number merged records

- **Found by:** a model testing the follow-up fixes.
- **How it showed:** Store `'7'` and `'007'` in `box (code TEXT PRIMARY KEY)`, and set `types: {box.code: integer}`. `SELECT COUNT(*) FROM box` was a `complete` 1, and both rows had one `RECORD_ID`.
- **Cause:** `SchemaBuilder.findUniquePrimaryKey` kept a key whose conversion to a number is not injective.
- **Fix:** A text key with any other type is no primary key, unless `primary_keys` lists it. Keeping it while the numbers are distinct would need a scan after each commit. A key that SQLite declares without a type needs `types`, and usually holds only numbers. It counts as text if it holds any.
- **Test:** `SqliteKeysTest.convertedKeyStaysUnique` and `untypedKeyThatHoldsTextIsNoKeyOfNumbers` failed before.
- **Script:** `connectors/catalog_keys_and_views.py number_key` exited with 1 before the fix, and with 0 after it.
- **Cost:** Such a table gets a new layout and other record ids, even if its numbers are distinct.
