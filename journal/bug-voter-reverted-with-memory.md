# A voter that is reverted with its memory confirms an old version

- **Found by.** A model reading the journal.
- **Symptom.** In the test, two of three voters saved a change. One stopped, the other returned to its earlier memory and disk, and it confirmed the version before with the third.
- **Cause.** The checks for an old disk run at a start, and a reverted process does not start.
- **Fix.** None; the bug is open. The two voters hold exactly what they would after a pause without a change, when they must confirm. A start check after each pause needs a clock that the revert does not set back before the first reply. Larger quorums would end the tolerance of a stopped minority.
- **Test.** `VoterFaultTest.voterRevertedWithItsMemoryConfirmsNoOldVersion` is expected to fail.
- **Script.** None.
- **Cost.** None.
