# A snapshot member without its snapshot passed every health check

**Found by.** A model testing operations.

**Symptom.** After a restore, every query listed the member as unreachable, but `/ready` was 200 and `status` listed a copy at the
owner.

**Cause.** The phase did not depend on the store.

**Fix.** The phase is `snapshot_missing` while the manifest's snapshot is absent, damaged or suspended, or the first publish has
failed. `status` names the remedy. `cluster up` and `cluster start` report that phase and go on. The history recorder accepts it
before it delays changes.

**Test.** `PublishClusterTest.memberWithoutItsSnapshotIsNotReadyUntilItPublishes` failed before.
`operations/lost_snapshot_reports_healthy.py` exited with 0 after the fix, with and without `--control`.

**Cost.** A new value of `phase`. `network status` still counts the member as up.

**Later.** `network status` still showed no problem. Each poll now reports a missing snapshot, which gives a warning there within
about 20 s. That check in `PublishClusterTest.memberWithoutItsSnapshotIsNotReadyUntilItPublishes` failed before.
