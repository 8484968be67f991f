# After `peer resume`, one old or empty disk lost a change

- **Found by.** A model testing the registry.
- **Symptom.** A site with two voters and six witnesses failed. The others resumed, saved a change and failed too. The site returned with one of their voters on a backup or an empty disk, and answered `complete` without that change.
- **Cause.** A resumption tells only a majority of the voters. The absent witnesses and voters still formed a start quorum with a voter that had forgotten it.
- **What cannot work.** That start has the same file contents and messages as one after a plain outage, which three voters must survive unaided. So no quorum rule on contents alone allows both that and `peer resume`.
  Requiring four voters for each start would lose the promise that most outages need.
- **Fix.** A voter that knows that its disk is not the one it last wrote needs enough other voters to meet each resumed majority: three of four, none of them restored. It knows that if its log is damaged or ends before its mark,
  or if `registry/witnesses` differs from its [`FileStamp`](metadata-change-counts-as-restore.md). No copy preserves the times in that stamp, and each change of witnesses rewrites that file.
- **Limit.** A snapshot of the whole file system that was taken after the last flush before the resumption shows nothing. Nor does a backup from before this release, if its log reaches the mark.
- **Model.** `WitnessChangeModelTest` runs the real `MarkRegister` through random partitions, flushes, changes of witnesses and reserves, restarts and resumptions, with 3 to 7 voters and 10 to 40 members.
  After each step it starts an empty disk beside every set of members that has missed all writes since some step. Without resumptions the witnesses suffice. With them they do not, and the new rule does.
  The histories are sampled and not exhaustive: 60 of each kind in CI, and 1,000 once. It has no Raft, no change of voters and no second old disk.
- **Tests.** `WitnessTest.changeAfterAResumptionSurvivesOldOrEmptyDisks`. `RegrantedVoterTest` needs a restored voter to start, so it now reverts the file system, which is the harder case.
- **Script.** `one_old_disk_after_resume_loses_change.py`, also with `--empty-disk`.
- **Cost.** After an outage, a restored or copied voter waits for three other voters, all five, or `peer resume`. One more file, and one more field in a voter's status.

## The two limits that remain

Both have a test in `OutageTest` that is expected to fail. In each, the running members hold exactly what they would if the lost change had never been made, and they must answer in that history.

- `peer resume` with a restored voter, while only absent voters have the change. The stamp could refuse the command, but then a voter that was merely moved would need `peer recover`.
- One of at most two voters is restored, while the members that saw the change are down. The stamp could make it wait for all members, which a network with one dead member never has.
