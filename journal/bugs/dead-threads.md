# A refused thread disabled a peer until its restart

- **Found by:** a model testing the lifecycle of peers.
- **How it showed:** After a moment at `RLIMIT_NPROC`, a leader saved nothing, a member answered no subquery, or a coordinator refused all checks. `/ready` stayed 200.
- **Cause:** `Thread.start` throws an `OutOfMemoryError` that `ExitOnOutOfMemoryError` does not cover. It ended the calling thread, which nothing supervised, or leaked a permit.
- **Fix:** `DaemonThreads` turns the refusal into a failure of that one request. `ProcessSupervisor` ends the process with status 3 when a platform thread or an event loop dies, unless its owner replaces it, and when the threads of a voter or of the publisher cannot start. The JDK's timer thread starts with the peer. A stack overflow fails only its subquery.
- **Test:** `ProcessSupervisorTest`, `DaemonThreadsTest` and `DatabaseEvaluatorTest.refusedThreadFailsOnlyTheTaskThatNeededIt`.
- **Script:** `lifecycle/refused_thread_stops_all_changes.py`, `refused_thread_stops_subqueries.py` and `refused_threads_leak_check_permits.py` exit with 0, with and without `--control`.
- **Cost:** An unexpected exception in such a thread now ends the peer. The service restarts it; in a local cluster, `cluster start` does.
