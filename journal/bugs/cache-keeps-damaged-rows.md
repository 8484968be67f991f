# A relay kept the rows of a damaged snapshot after its repair

**Found by.** A model retesting the snapshot fixes.

**Symptom.** A query read a damaged row. An acknowledged publish rebuilt the file, and `complete` answers still had that row.

**Cause.** The rebuilt snapshot has the same id, which was the whole key of the lookup cache.

**Fix.** A target also names the manifest's revision, and a relay uses no lookups of an earlier one. A repair without a publish or
a mirror's report does not evict them.

**Test.** `SnapshotReadsTest.publishOfTheSameSnapshotEvictsTheLookupsOfADamagedCopy` failed before.
`cache_keeps_damaged_row.py` exited with 1 before the fix and with 0 after it, also with `--control`.

**Cost.** One protocol field. An unchanged publish or a change of the mirrors evicts the member's lookups; that was not timed.
