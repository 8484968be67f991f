# The lookup of a decomposed key failed a publish, or scanned its table

- **Found by:** a model testing the fix of [keys in two normal forms](primary-keys-in-two-normal-forms.md). 0.2.0 has none of the three.
- **How it showed:** One key in NFD in a MyISAM table made each publish of two or more tables fail with "writers interrupted the export". With 600,000 file names in NFD, the indexed lookup of one row took up to 3.5 s under the key `(fonds, path)`, and timed out on PostgreSQL and MariaDB if the names shared a prefix with six accents. 0.2.0 took under 0.1 s.
- **Cause:** An export validates a table without transactions by the checksum of one full scan, which no lookup matches. A composite key was looked up by its first column alone. A key with more than 32 spellings was looked up by a prefix.
- **Fix:** In such an export the lookup is a second full scan. A composite key's lookup also filters by its last column. A key in NFD is looked up only in NFC and NFD: a row in any other spelling starts the complete lookup itself when it is read.
- **Limits:** A key in neither form keeps the search by prefix. Composite keys that need more than 64 statements are looked up by their first column.
- **Test:** `ServerExportTest.tableWithoutTransactionsIsExportedWithADecomposedKey` and `SqliteKeysTest.decomposedKeyIsVerifiedWithoutItsNeighbors`.
- **Script:** `myisam_decomposed_key_fails_publish.py`, `decomposed_key_lookup_scans.py` and `decomposed_composite_key_scans.py`.
- **Cost:** A publish reads a table without transactions again if it has decomposed keys. Not timed.
