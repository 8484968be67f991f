# An original cluster uses a peer of its running copy (open)

- **Found by.** A model testing the follow-up fixes of the registry and the snapshots.
- **Symptom.** Stop a loopback cluster of bonn and jena, copy it, and change jena's rows in the copy. Run `cluster start jena` in the copy, then `cluster start bonn` in the original. bonn returns the copy's rows as `complete`.
- **Cause.** Both have the same keys and ports, and only the copy checks for the other.
- **Fix.** None yet. Checking the ports in every cluster would refuse a start because of any unrelated listener. The check must identify the listener by its key, and allow for concurrent starts.
- **Test.** `CopiedClusterTest.originalDoesNotStartBesideItsRunningCopy`, expected to fail.
- **Script.** `original_starts_beside_copy.py` exits with 1, and with 0 under `--control`.
