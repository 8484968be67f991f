# A damaged filter file made complete answers miss rows

- **Found by.** A model testing large snapshots.
- **Symptom.** With 64 KiB of a coordinator's filter zeroed, 35 of 1,000 lookups were `complete` without their row, also after a further publish.
- **Cause.** Filters, row arrays and value indexes are mapped files, and nothing verified a read. A transfer copied the damaged blocks by their remembered hashes.
- **Fix.** All three use `MappedWords`, which stores a checksum after each 16 words and verifies it at each read. A damaged filter excludes nothing, and is fetched or built again. A damaged row array gives way to the joins. A damaged value index fails that
  subquery. Both are built again.
- **Rejected.** A checksum of each 2 KiB block would read 32 cache lines for each Bloom test. A check only at the opening misses damage that comes later, as in the script.
- **Test.** `FilterDirectoryTest.fileThatIsDamagedInUseExcludesNoValueAndIsNotCopied`, `RowArraysTest.damagedArrayFailsTheReadAndIsBuiltAgain` and `PostingsTest.damagedSegmentFailsTheRead` fail without the verification.
- **Script.** `damaged_filter_file_drops_rows.py` exits with 0.
- **Cost.** The files grow by 6%. A grouped count over a million rows took 396 to 406 ms of CPU instead of 359 to 387, in three runs on a busy machine. An upgraded coordinator fetches its filters once more.
