# A withdrawal waited for a stalled mirror, and for indexes

- **Found by.** A model testing large members, and a review of the code at scale.
- **Symptom.** With a mirror's file system frozen, the publish of one deletion in 202 MB took 108 s. Each publish also rebuilt all row arrays before its commit, with no time limit.
- **Cause.** The wait for mirrors grew with the whole snapshot, and a mirror with a stalled disk still answers pings.
- **Fix.** A mirror that stages a snapshot writes a test file each second, and gives up its reply once that blocks for 5 s (`DiskWatchdog`). For any other delay, the owner waits at most 5 s, plus the transfer of the diff, plus twice its own build.
  Indexes are built in the background (`IndexPreparer`). A requested publish waits a second for them.
- **Rejected.** No wait at all would take a large member's indexes away at each hourly refresh. A refresh therefore still waits for as long as its export took, until a command arrives.
- **Tests.** `StalledMirrorTest` and `IndexPreparerTest`.
- **Script.** `stalled_mirror_disk_delays_withdrawal.py`: that publish takes 8 s.
- **Cost.** A mirror that is over twice as slow as its owner gets its copy after the acknowledgement. After `peer publish` at a large member, counts can time out until their arrays are built. Neither was timed.
