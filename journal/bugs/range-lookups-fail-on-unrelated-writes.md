# Range lookups beside a MyISAM table failed on any write to their table

- **Found by:** a model testing the fix for [open files](myisam-lookups-exhaust-server-files.md). 0.2.0 does not have it.
- **How it showed:** 400 MyISAM rows looked up their InnoDB parents by a `DATETIME` key with `types: date`. While the application updated another parent row, each answer was `partial` after 9 s. 0.2.0 took 0.3 s.
- **Cause:** `ReadSet` covered over 256 ranges by a scan, whose checksum each write changes.
- **Fix:** Each batch of 256 reads has its own covering read, up to 256 of them, which is the union of its ranges. A scan remains for a batch with patterns, or with over 4,096 ranges.
- **Test:** `ServerSnapshotTest.manyRangeReadsAreInvalidatedOnlyByTheirOwnRows` failed before. Script: `range_lookups_fail_on_unrelated_write.py`.
- **Cost:** Those lookups take 0.5 s. One run each of the earlier fix's count of 20,000 rows, on a loaded machine:

| Key | MariaDB | MySQL | Most open files |
| --- | --- | --- | --- |
| Integer | 4.7 s | 4.4 s | 151 |
| Text | 9.7 s | 10.8 s | 332 |
