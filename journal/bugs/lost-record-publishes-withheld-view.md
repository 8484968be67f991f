# A lost record published a view that no retained layout had (partly open)

- **Found by.** A model testing the fix for [a restore with rebound views](restore-rebound-view-column.md).
- **Symptom.** A view was withheld as a whole, since a new column had rebound it. After `peer recover` or a rename of the view, a restore from the key alone published that column's values.
- **Cause.** No retained layout had the view, so it counted as new in `peer.yaml`.
- **Fix.** A member with a saved layout and without a record withholds each such view of `peer.yaml` until `peer accept-layout`.
- **Open.** With a record from before the view, the start looks exactly like one after the view was added, which must publish it. A record of 0.2.0, a view of the database that `tables` lists, and a view that is invalid until the second start also get no mark.
- **Test.** `LayoutSourceTest.lostRecordWithholdsAViewThatNoRetainedLayoutHas` failed before. `earlierRecordWithholdsAViewThatNoRetainedLayoutHas` is expected to fail.
- **Script.** `view_variants.py` with `recovered` and `renamed` failed before, and passes now.
- **Cost.** A view that is added together with the loss of the record needs `peer accept-layout`. So does a new view of a member that joins with a new state directory under the name of a kept link.
