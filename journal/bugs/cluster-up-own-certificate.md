# `cluster up` waited 10 minutes for a peer with its own certificate

**Found by.** A model testing the operator's tools.

**Symptom.** With `https-chain.pem` in a peer's state directory, the command printed nothing for 600 s, and then stopped the healthy peers.

**Cause.** It trusted only the cluster's `ca.pem`, and took a failed handshake for a peer that was not yet listening.

**Fix.** For such a peer of this host, the cluster commands trust that chain. If it is expired or not valid for the peer's host, the start fails at once with the reason.

**Test.** `MultipleHostsTest.upTrustsTheOwnCertificateOfAPeerOrNamesItsMismatch` failed before. So did `cluster_up_hangs_with_own_certificate.py`.

**Cost.** One more request for each poll of such a peer while it starts.
