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
- **Second fix.** With witnesses, about 5 s remained between the revert and that check. A confirmation now needs one voter more than a majority, which shares two voters with each acknowledgement.
  If it lacks that one after 10 ms, each voter of the majority reads its mark first. Four of nine witnesses and the other voters of a majority share a holder with each write, so that needs fewer than the six of a start.
  A voter that finds its log behind logs the two positions, and reports the reason in its status.
- **What that leaves.** Several voters that are reverted together can fill the larger quorum; covering them needs the witnesses in every confirmation. Memory that was saved between storing a change and applying it reaches the mark.
  Waiting for such an entry would stop queries for an election whenever one of three voters fails during a change.
- **Test.** `VoterFaultTest`: `witnessesStopAVoterThatIsRevertedWithItsMemory`, `voterWithWitnessesThatIsRevertedWithItsMemoryConfirmsNoOldVersion`, and `bareMajorityConfirmsWhileFourWitnessesOfEachVoterRun` for the availability; `QuorumReaderTest`.
  `voterRevertedWithItsMemoryConfirmsNoOldVersion` is run 2, and is expected to fail.
- **Script.** None. No process was really reverted; the tests run two nodes with one key.
- **Cost.** With witnesses, a confirmation asks four of five voters, or all three. With a bare majority it takes two more round trips, and fails if six witnesses of one of those voters are down too. A new message and field.
  With 12 processes on a busy machine, `GET /v1/network` took a median of 5.2 ms with five voters, 9.9 ms with two paused, and 9.2 ms with two killed. None failed. The release before was not timed.
