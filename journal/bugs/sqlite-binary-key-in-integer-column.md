# Binary keys in an SQLite `INT` column joined no rows

- **Found by:** a model testing snapshots.
- **How it showed:** They read as NULL, even with `types: text`.
- **Cause:** Only the declared type decided whether a key is read as hexadecimal.
- **Fix:** The published type counts too. Without `types`, they remain invalid integers, which `status` counts.
- **Test:** `SqliteKeysTest.joinsBinaryKeysInIntegerColumnsThatArePublishedAsText`.
- **Script:** None; it was a lead, which the test reproduces.
- **Cost:** None.
