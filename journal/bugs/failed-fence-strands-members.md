# A `peer recover` with too few members stranded those that it reached (partly open)

- **Found by.** A model testing the registry.
- **Symptom.** The command failed with "The log is unchanged". When the voters returned, the members that it had reached answered 503 for good, and one of them
  stopped the network when it became a voter. An operator who started the listed members, which included the voters, and repeated the command lost a save that they had acknowledged.
- **Cause.** Members stored the directory of the recovery before the fence was known to be possible, and nothing undoes that. The command did not notice running voters.
- **Fix.** The command first collects the marks without a change: it sends each member a fence with that member's own directory, which 0.2.0 answers too. It sends the real fence only when
  the members that answer suffice. `RunningVoterCheck` refuses it while a majority of the voters, or a voter with a later log, runs. The message lists no voter.
- **What stays open.** If so many members fail between the two steps that the fence is incomplete, or the command is interrupted there, the recovery must be completed, and the message says so.
  A member cannot drop a stored fence by itself, since it cannot know whether the command counted it and wrote the log. A request to undo it would miss the members that have just failed.
  Voters that ran and stopped again before the repetition are not noticed: their marks look like those of lost disks.
- **Test.** `WitnessTest.recoveryWithTooFewMembersChangesNoMember`, `RunningVoterTest.recoveryIsRefusedWhileAMajorityRuns` and `recoveryIsRefusedWhileAVoterWithALaterLogRuns`.
  `WitnessTest.recoveryThatLosesMembersDuringItsFenceChangesNoMember` is expected to fail.
- **Script.** `failed_recovery_strands_members.py`, also with `--repeat` and `--leave`.
- **Cost.** Four more requests to each member, two of which carry the directory. Not timed.
