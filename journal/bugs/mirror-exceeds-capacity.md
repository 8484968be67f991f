# A mirror exceeded `mirror_capacity` during an update

**Found by.** A model testing snapshots and mirrors.

**Symptom.** A publish that deleted most rows took 88.6 MB at a mirror that offered 70 MB.

**Cause.** The mirror reserved the new snapshot's size, but the new file starts as a copy of the larger base, and nothing limited
its growth.

**Fix.** The reservation covers the base, and SQLite's `max_page_count` keeps the file within it. A diff that does not fit is
replaced by a whole copy. After the capacity is lowered, a start now deletes the oldest copies first, and only until the rest fit.

**Test.** `MirrorServiceTest.updateToASmallerSnapshotStaysWithinTheCapacity` failed before.
`snapshots/mirror_exceeds_capacity_during_update.py` exited with 0 after the fix, with and without `--control`.

**Cost.** During a build the reservation grows to the base plus three times the snapshot's size if that is free, which can delay
another owner's transfer.
