# Earlier versions outlived a recovery, and delayed the newest

- **Found by.** A model testing the core, as a lead.
- **Symptom.** Shown by the tests alone: a compiled version was still served after a recovery had dropped it, and a new version waited for all requested earlier ones.
- **Cause.** `GraphFollower` read its cache without the oldest retained version, and compiled all waiting requests in one task.
- **Fix.** It checks the retention first, and compiles one earlier version in each task. The planner still keeps only one earlier version, which costs time.
- **Test.** `OutageTest.compiledVersionIsNotServedAfterRecovery`, `GraphFollowerTest`.
- **Script.** None.
- **Cost.** None.
