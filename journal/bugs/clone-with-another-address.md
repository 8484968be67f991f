# A clone of a machine answered for a stopped member at another address (partly open)

- **Found by.** A model testing the fix for [copies](copy-without-location.md).
- **Symptom.** A clone with the original's host name, machine id and path started at its own address while the original was stopped, and served as the member.
- **Cause.** An edit of the address and a restart was the documented change of address, and the clone looked the same.
- **Fix.** Each start and join records the address in `location.written`. `peer run` and `peer join` refuse another one until the operator deletes `location`.
  The registry's address is no substitute: it lags while the voters are down, and a copy may have replaced it.
- **What no fix can cover.** A clone that keeps the address or the gateways, while the original is silent. It has the same bytes, settings and messages as the original after a restart, which must serve.
  Others reach it only through its gateways, or if it has taken over the address.
- **Test.** `AddressCommandTest.cloneOfAMachineDoesNotAnswerForAStoppedMember` and `changeOfAddressNeedsOneDeletionOfTheLocationFile`, on real processes.
  `cloneWithTheSameGatewaysDoesNotAnswerForAStoppedMember` is expected to fail. Four tests that change an address now delete `location`.
- **Script.** None.
- **Cost.** One more step in a change of `host`, `port` or `gateways`, and one more small write at each start. Not timed.
