# Each refused refresh left one more snapshot file

**Found by.** A model testing snapshots and mirrors.

**Symptom.** While the voters refused a change of `defaults`, the owner and its mirror collected 21 files in 70 s.

**Cause.** Each attempt was kept until a later manifest committed, since a delayed commit may name it.

**Fix.** `SnapshotRetention` keeps the last two attempts, and counts them among the two replaced files.

**Test.** `MirrorServiceTest.mirrorKeepsOnlyTheLastTwoUncommittedSnapshots` failed before.
`snapshots/refused_refreshes_fill_the_disk.py` exited with 0 after the fix, with and without `--control`.

**Cost.** If an unacknowledged commit is delayed past two later attempts and then succeeds, the member is unreached until its next
publish.
