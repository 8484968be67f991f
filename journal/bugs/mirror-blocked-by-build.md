# A mirror's build delayed erasure and SIGTERM

**Found by.** A model testing snapshots and mirrors.

**Symptom.** While a mirror built one owner's snapshot, it kept another's withdrawn row for over 30 s, and did not exit within 20
s of SIGTERM.

**Cause.** One thread for each owner fetched, built and erased, and it waited for the build permit uninterruptibly. The owner's
publisher had the same single thread, and each restart began its 10 minutes of retention again.

**Fix.** A second thread erases while the first is busy, at mirrors and at the owner. A fetch that waits for the permit releases
its base, and ends once its snapshot is replaced. A fetch for a dropped assignment is interrupted, and `close` interrupts all
threads before it waits. After a restart, replaced files get only the idle period.

**Test.** `MirrorServiceTest.blockedMirrorErasesWithdrawnRows` failed before.
`SnapshotStoreTest.restartDoesNotExtendTheGracePeriodOfAReplacedSnapshot` was written with the fix.
`snapshots/mirror_blocked_by_other_owners_build.py` exited with 0 after the fix, with and without `--control`.

**Cost.** A mirror that misses a publish because it builds another's snapshot loses its base, and then fetches all rows.
