# A voter that is reverted with its memory confirms an old version (partly open)

- **Found by.** A model reading the journal.
- **Symptom.** In the test, two of three voters saved a change. One stopped, the other returned to its earlier memory and disk, and it confirmed the version before with the third.
  It went on confirming although its witnesses held a later mark.
- **Cause.** The checks for an old disk run at a start, and a reverted process does not start. A voter that had once caught up confirmed for good.
- **Fix.** A voter compares its log with each mark that it reads, and also reads its mark when it loses its leader. If the log is behind, it stops confirming and recovers as at a start.
  A member also accepts no majority that ends before what an earlier majority had applied, or before its own acknowledged change. Without a revert, that refuses nothing.
- **What no fix can cover.** Three voters a, b and c, and no witnesses. Run 1: b and c are cut off, a saves nothing and stops, and the links return. Run 2: c's memory is saved, a and c acknowledge
  a change while b is cut off, a stops, and c is reverted. From then on b and c have the same memory, disks and messages in both runs. They must confirm in run 1, since a majority
  runs, and so they do in run 2. A clock does not help: a long pause of c in run 1 shows the same jump.
- **What is not built.** With witnesses, about 5 s remain between the revert and the check. Closing them needs a read of the witnesses, or one more voter, in every confirmation. Queries with a bare majority would then need six witnesses of each voter.
- **Test.** `VoterFaultTest.witnessesStopAVoterThatIsRevertedWithItsMemory` and `QuorumReaderTest` fail without the fix. `voterRevertedWithItsMemoryConfirmsNoOldVersion` is run 2, and is expected to fail.
- **Script.** None. No process was really reverted; the tests run two nodes with one key.
- **Cost.** One read of its marks by each voter that loses its leader. Not timed.
