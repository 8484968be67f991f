# An original cluster used a peer of its running copy

- **Found by.** A model testing the follow-up fixes of the registry and the snapshots.
- **Symptom.** Stop a loopback cluster of bonn and jena, copy it, and change jena's rows in the copy. Run `cluster start jena` in the copy, then `cluster start bonn` in the original. bonn returned the copy's rows as `complete`.
- **Cause.** Both have the same keys and ports, and only the copy checked for the other.
- **Fix.** `cluster up` and `cluster start` refuse if a stopped peer's port is in use, and a process from another directory has that peer's key file or accepts its token. An unrelated listener refuses nothing.
- **Test.** `CopiedClusterTest.originalDoesNotStartBesideItsRunningCopy` and `originalDoesNotStartBesideItsPausedCopy`.
- **Script.** None; the tests run real processes.
- **Cost.** One attempt to bind the port of each stopped peer. A paused copy under another user is not noticed.
