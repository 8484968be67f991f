# A snapshot dropped rows for `<>`, `<` and `= ''` on long text

**Found by.** A model testing answers, and one testing snapshots and mirrors.

**Symptom.** `WHERE summary <> ''` was `complete` with no row at a snapshot member whose column averaged over 100 characters.

**Cause.** The index key was `substr(CAST(x AS BLOB), 1, 48)`, which SQLite evaluates to NULL for an empty text. An open lower
bound is the empty text, so the range matched nothing, and stored empty texts were not indexed.

**Fix.** New files have `file_revision` 1, and append a zero byte before taking the prefix. In a file of revision 0, a probe with
an empty parameter becomes a scan, so old files answer correctly at once, at owners and mirrors. The next publish rebuilds them.

**Test.** `SnapshotEvaluationTest.longTextProbesFindEmptyTextsAndAcceptEmptyBounds`, and
`longTextProbesFindEveryRowInAFileOfRevision0` on a file that 170d5c1c wrote. Both failed before.
`snapshots/long_text_range_drops_rows.py` and `answers/snapshot_long_text_inequality_drops_rows.py` exited with 0 after the fix,
with and without `--control`.

**Cost.** Those conditions scan the table until the next publish. The metadata has one more field. An owner or mirror that still
runs 170d5c1c still has the bug.
