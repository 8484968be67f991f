# A mirror of 0.2.0 gave wrong complete answers, and could not return equal rows

**Found by.** The models that fixed [long texts](snapshot-empty-long-text.md) and [equal rows](equal-rows-without-key.md).

**Symptom.** With the upgraded owner down, `title <> 'c'` on long text was `complete` without rows, and two equal rows counted once.
An owner that had lost its file never got it back from that mirror.

**Cause.** The mirror builds and reads its own file, with its release's bugs. It also sends equal rows without their ordinals, so they
did not hash to the snapshot's id.

**Fix.** The coordinator finds the subqueries that are at risk (`OldMirrorScreen`), and names the owner with a suffix under which a
mirror of 0.2.0 finds no snapshot. The next copy is then asked, or the member is unreached. A new field would not pass a relay of 0.2.0, and
an unknown revision would close a stream that other queries use. The receiver of such a mirror's rows numbers the equal ones again.

**Not covered.** An owner or coordinator that runs 0.2.0 keeps that release's bugs. A join on a key column is not screened; it is
wrong only if the keys average over 100 characters and one is empty.

**Test.** `SnapshotFaultClusterTest.oldMirrorGivesNoWrongAnswerAndReturnsEqualRows` failed before.
`SnapshotStoreTest.equalRowsWithoutOrdinalsHashToTheirSnapshotId` is new. `snapshots/old_mirror_gives_wrong_answers.py` failed before,
and passes now, also through a relay of 0.2.0.

**Cost.** While only old mirrors are up, such queries are `partial` on short text too. The coordinator decodes each subquery that it
sends to a mirror; that was not timed.
