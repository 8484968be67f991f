# A gateway's new key cut off the members that had no other gateway

- **Found by.** A model testing the operator's tools.
- **Symptom.** After `peer invite --replace-key` and `peer join` at its only gateway, a member stayed `unreachable`, also after a restart.
- **Cause.** The member pinned the gateway's earlier key, and reached the voters only through that gateway.
- **Fix.** When its own gateway presents another key, a member asks that key for tunnels to voters, each on a connection of its own. TLS runs between the ends, so the directory comes from a pinned voter.
  The unconfirmed key gets no other request and no attachment. An impostor at that address now learns the voters' names. It could already drop bytes.
- **Limits.** The member must run this release, and know a current voter other than the gateway. Otherwise it needs a copy of `registry/members`.
- **Test.** `AddressCommandTest.memberFollowsTheReplacedKeyOfItsOnlyGateway`, on real processes, and `GatewayTest.gatewayWithAnUnconfirmedKeyCarriesOnlyTunnelsToVoters`.
- **Script.** `gateway_key_replacement_cuts_off_member.py`.
- **Cost.** One more handshake for each tunnel until the directory has the key. Not timed.
