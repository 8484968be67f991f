# A partial answer lacked the rows of chased members that it listed as covered

- **Found by.** A model testing the core.
- **Symptom.** Behind a network-scoped mapping and a cycle that does not close, one paused member and a short timeout cost two other members all their rows. Both were `covered`.
- **Cause.** When the deadline ends the derivations, each peer with a subquery that feeds one is marked. A chased peer has no subquery.
- **Fix.** A `RootTable` knows its chased peers, and they are marked too.
- **Test.** `ChaseFallbackTest.chasedPeerIsUnreachedIfTheDeadlineEndsTheDerivationsFromItsRows` fails without the fix.
- **Script.** `chased_rows_dropped_at_deadline.py` exits with 0.
- **Cost.** None.
