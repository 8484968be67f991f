# A full chosen mirror was never replaced

**Found by.** A model testing snapshots and mirrors.

**Symptom.** A mirror had the capacity for a grown snapshot, but not for its transfer too. It stayed assigned without a copy.

**Cause.** Its reply to the supervisor's probe counted only the snapshot's size.

**Fix.** The mirror records the space that a refused whole copy needed, and answers probes with that. The choice prefers members
with the capacity for two copies.

**Test.** `MirrorServiceTest.chosenMirrorWithoutCapacityForTheTransferIsReplaced` failed before.
`snapshots/full_chosen_mirror_is_never_replaced.py` exited with 0 after the fix, with and without `--control`.

**Cost.** `ProbeReply` has one more field.
