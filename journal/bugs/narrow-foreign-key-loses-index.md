# A foreign key that is narrower than its parent lost its index

- **Found by:** a model testing the catalog fixes.
- **How it showed:** With a `VARCHAR(20)` that references a `VARCHAR(40)`, a lookup in a million rows was always `partial` on MySQL, and took 1 s on MariaDB. 0.2.0 took 0.02 to 0.04 s.
- **Cause:** An [earlier fix](short-foreign-key-misses-index.md) scanned such a column for every key.
- **Fix:** Only a statement with a key that is longer than the column scans, and does so in the server.
- **Test:** `ServerSchemaTest.joinsAParentWhoseSpellingIsLongerThanTheChildColumn` also requires the index.
- **Script:** `retest-catalog/scan_cost.py mysql narrow` exited with 1 before, and with 0 after: 0.03 s.
- **Cost:** None measured.
