# A text key that is published as a number merges records

- **Found by:** a model testing the follow-up fixes.
- **How it showed:** Store `'7'` and `'007'` in `box (code TEXT PRIMARY KEY)`, and set `types: {box.code: integer}`. `SELECT COUNT(*) FROM box` is a `complete` 1, and both rows have one `RECORD_ID`. So do `'1962.1'` and `'1962.10'` under `decimal`.
- **Cause:** `SchemaBuilder.findUniquePrimaryKey` keeps a key whose conversion to a number is not injective.
- **Fix:** Open; none was built. Dropping every such key, as for dates, would also change the layouts of members whose numbers are distinct. Leaving the key out of `types` gives 2.
- **Test:** `SqliteKeysTest.convertedKeyStaysUnique`, expected to fail.
- **Script:** `converted_key_merges_records.py` exits with 1, and with 0 under `--control`.
- **Cost:** None.
