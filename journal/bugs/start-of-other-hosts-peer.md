# `cluster start` ran a non-member for a peer of another host

- **Found by.** A model testing the operator's tools, as a lead.
- **Symptom.** It exited with 0, and left a `not_member` process and an entry in `cluster.json`.
- **Cause.** It generated a key before it asked for an invitation, and took `name_taken` to mean that this key had joined.
- **Fix.** It asks first, and fails if the name is taken and it has no key. It also stops a process whose key the network refuses while the name is taken, and fails.
- **Test.** `EditedNetworkOnHostsTest.peerThatAnotherHostHasJoinedIsRefused`.
- **Script.** `start_of_other_hosts_peer_succeeds.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** None.
