# A long query waited for paused owners although their mirror ran

- **Found by:** a model attacking the [wait for a silent member](brief-silence-in-long-query.md).
- **How it showed:** With four paused snapshot members and a timeout of 120 s, a query took 15.3 s instead of 0.5 s.
- **Cause:** The next replica is asked when the previous one fails, and the relay delayed that failure.
- **Fix:** A target says whether it has another replica, and then does not wait.
- **Test:** `SnapshotReadsTest.longQueryWaitsForAPausedOwnerOnlyWithoutAMirror`.
- **Script:** `paused_owner_delays_mirror.py`: 0.5 s.
- **Cost:** One more field in a target. A relay of 0.2.0 ignores it, and never waits.
