# A replaced mirror erased the last copy of a snapshot

- **Found by:** an [exhaustive model](untested-mirror-faults.md#the-models) of three mirrors, in three steps.
- **How it showed:** An owner with `mirrors: 1` replaced its stopped mirror, and lost its disk while the new one fetched. The old mirror returned with an intact copy and erased it.
  No member had the acknowledged snapshot, and the owner stayed `unreachable`.
- **Cause:** One change of the manifest assigned the new mirror and dropped the old one. Until the transfer ended, only the owner had a copy that counted.
- **Fix:** If `MirrorSupervisor` would leave no holder assigned, it keeps one beyond the target count, and drops it once another mirror reports a copy.
  The voters have always let an owner assign more than the count, so no format changes.
- **Limits:** With `mirrors: 8` there is no room for a ninth, which matters only if all holders are lost at once. One holder is kept, so losing its disk and the owner's during a replacement still loses the snapshot.
  A publish in that time drops the old mirror, and its answer lists those that have the copy.
- **Tests:** `MirrorServiceTest.replacedMirrorKeepsTheLastCopyUntilItsReplacementHasOne` fails without the fix. `replacedMirrorIsDroppedOnceItsReplacementHasACopy` covers the end of the replacement.
- **Script:** `replaced_mirror_deletes_last_copy.py`, with four processes, failed twice before the fix and once on 0.2.0. It passed without the replacement, and three times with the fix.
- **Cost:** One more data version for such a replacement. Not timed.
