# One build at a mirror took the capacity of the other owners

**Found by.** A model retesting the snapshot fixes.

**Symptom.** A mirror offered four times the size of its snapshots. While it updated a large one, 8 of 15 publishes of a small
member got no copy. With 170d5c1c all 20 did.

**Cause.** [An earlier fix](mirror-exceeds-capacity.md) reserved up to four times a snapshot's size for its build.

**Fix.** That extension counts as free for probes, and a reservation that needs it waits for the build.

**Test.** `MirrorCapacityTest.reservationWaitsForTheExtensionOfAnotherOwnersBuild` failed before.
`build_takes_other_owners_capacity.py` exited with 1 before the fix and with 0 after it, also with `--control`.

**Cost.** The waiting transfer does not overlap that build.
