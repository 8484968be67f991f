# Some tests failed if a process paused for a second

- **Found by:** a model that paused the tests' processes at random, with SIGSTOP for 0.3 to 1.6 s, at load averages above 100 on 32 cores.
- **How it showed:**
  - "the counts name an archive that stopped after it sent its rows" failed 5 times of 20, with a partial answer that named the paused peer.
  - `stalledPeerLeavesTimeForTheSecondRound`, `waitForAStalledPeerEndsInTimeToMergeTheAcceptedRows` and `passesUnderChurnAndDetectsUndeclaredOutagesAndUnexpectedRows` failed.
- **Cause:** These tests expect complete answers within timeouts of 2 to 10 s, and shared the machine with all others. With such a timeout, a query does not wait for a peer that
  has been silent for 450 ms. That is intended, so the tests were wrong.
- **Fix:** No assertion, timeout or workload has changed.
  - `bin/check` runs the console's tests alone, and their demo has the silence limit of the command tests, 10 s. They kill peers, but pause none.
  - The tag `exclusive` is on `RowFetchTest`, `BenchmarkTest`, `DocumentationTest`, and the five tests of `QueryExecutorTest`, `DispatcherTest` and `ClusterLifecycleTest` that have similar limits.
  - "Try again keeps the answer of an edited query dimmed" kills `vienna` itself. It used to fail whenever the test before it failed ahead of its own kill.
- **Not reproduced:** The one run, without a log, in which those two console tests failed together. A paused peer fails only the first.
- **Test:** The same ones. Under the same pauses, the console test now passed 20 times of 20. They have no script.
- **Cost:** CI takes several minutes longer; not timed.

`RestoredDiskTest.restoredMemberFindsTheVoterThatHasMovedSinceItsBackup` also failed once, with version 2 instead of 1. It read the expected version while the voter's new address was
still being saved. It now waits for that change.
