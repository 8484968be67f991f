# An owner could not fetch its snapshot from a mirror with a full disk

**Found by.** A model testing the operator's tools.

**Symptom.** The restored owner had no snapshot after 45 s, and logged "No space left on device" from the mirror.

**Cause.** The sender wrote all rows to a temporary file first.

**Fix.** `StreamedRows` counts the bytes in one pass, and produces them through a pipe in a second.

**Test.** `MirrorServiceTest.mirrorReturnsTheSnapshotWithoutCreatingAFile` failed before.
`tools/full_mirror_cannot_return_snapshot.py` exited with 0 after the fix, with and without `--control`.

**Cost.** The sender reads the rows twice for each receiver, instead of once for all, and holds up to 4 MiB for each.
