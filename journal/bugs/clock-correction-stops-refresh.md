# A clock that was set back stopped the refreshes

**Found by.** A model testing the peers' lifecycle.

**Symptom.** After a correction by two hours, a member with `refresh: 3s` still served a deleted row 45 s later.

**Cause.** `RefreshSchedule` kept wall-clock instants.

**Fix.** It keeps readings of the monotonic clock, which also times a publish.

**Test.** `RefreshScheduleTest.wallClockCorrectionDelaysNoRefresh` failed before. `lifecycle/clock_correction_stops_refreshes.py`
exited with 0 after the fix, with and without `--control`.

**Cost.** None.
