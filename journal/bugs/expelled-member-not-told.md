# An expelled member whose voters were gone never learned of it

- **Found by.** A model testing the core.
- **Symptom.** A mirror that was expelled while down kept its copies after its start, since the only voter that it knew had left.
- **Cause.** Only the refusals of known voters counted, and `VoterFinder` dropped those of other members.
- **Fix.** A member is also locked out while most of those that answer its search refuse its key.
- **Test.** `OutageTest.expelledMemberWhoseVotersAreGoneLearnsItFromOtherMembers`.
- **Script.** `core/expelled_mirror_keeps_copies.py` exits with 0, also with `--control`.
- **Cost.** None.
