# Open: a gateway's new key cuts off the members that have no other gateway

- **Found by.** A model testing the operator's tools.
- **Symptom.** After `peer invite --replace-key` and `peer join` at its only gateway, a member stayed `unreachable`, also after a restart.
- **Cause.** The member pins the gateway's earlier key, and reaches the voters only through that gateway.
- **Why it is open.** Refusing the replacement would leave a lost or leaked key in force. The earlier key cannot vouch for the new one, for the same reason.
  The member would have to get a tunnel to a voter from a gateway that it cannot authenticate. That needs a second kind of connection in the transport, and was not built.
- **Remedy.** Copy the gateway's `registry/members` to the stopped member, or name two gateways. The manual now says so.
- **Test.** `AddressCommandTest.memberFollowsTheReplacedKeyOfItsOnlyGateway` is expected to fail. `memberFollowsTheReplacedKeyOfItsOnlyGatewayWithACopyOfTheDirectory` runs the remedy.
- **Script.** `gateway_key_replacement_cuts_off_member.py`.
