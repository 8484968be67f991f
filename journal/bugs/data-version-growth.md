# Growth of the data version was confused with a recovery (partly open)

- **Found by.** A model reading the registry, and reproduced by one testing it, on a first log that was prepared to start at data version 1,048,572.
- **Symptom.** The voter's backup was from before 1,048,576, and that of a live member from after it. The member switched to snapshots and withdrew a row. After a restore of both and `peer recover`, it published that row by itself.
- **Cause.** A member counts recoveries as the data version divided by 1,048,576. The jump only reached the quotient that the backup had recorded.
- **Fix.** From the upper half of such a range, a recovery jumps by one more multiple. That covers at least 524,288 lost data versions that no running member reports.
- **Open.** Ordinary growth past a multiple still counts as a recovery. A member without a snapshot that has not read the data version since then needs `peer publish` when it starts to publish snapshots.
  The distance between two data versions cannot decide it, since a running live member gets no new ones. The graph version could, but it does not arrive together with the manifests. Neither was built.
- **Test.** `LogStoreTest.recoveryPassesTheMultipleOfTheGapThatLostPublishesCanHaveReached` failed before. `PublishLogTest.growthOfTheDataVersionIsNoRecovery` is expected to fail.
- **Script.** `data_version_growth.py leak` failed before, and passes now. With `switch` it shows the open part.
- **Cost.** None.
