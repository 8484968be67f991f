# A copy without `location` answered for a stopped member (partly open)

- **Found by.** A model testing the fix for [copies](copy-acts-as-member.md).
- **Symptom.** A copy that was made between `peer join` and the first `peer run`, or under 0.2.0, started and served as the member.
- **Cause.** Only a start wrote `location`, and a missing file meant that the operator had deleted it.
- **Fix.** `peer join` and `peer create` write it too. The file `location.written` tells a deleted `location` from none. A directory with neither file, whose address differs from the saved one, is refused like a copy.
- **What no fix can cover.** A clone with the original's host name, machine id and path, while the original is silent. It holds the same bytes as the original after a restart or a documented change of address,
  and gets the same messages. The original must start in that case, so the clone does. The same holds for a copy of a 0.2.0 directory with an unchanged address, which equals a restored backup at its upgrade.
  Others reach such a copy only if it has gateways, or has taken over the address.
- **Test.** `AddressCommandTest.copyWithoutLocationDoesNotAnswerForAStoppedMember` and `copyFromBeforeTheUpgradeIsRefusedUntilItsOperatorDeletesTheLocationFile`, on real processes. A [later fix](clone-with-another-address.md) refuses a clone at another address.
- **Script.** None.
- **Cost.** Moving a directory before its first start, or changing the address in the upgrade from 0.2.0, needs the deletion of `location`.
