# A member that was restored with the voter published its withdrawn rows again

- **Found by:** a model testing the fixes of the recovery.
- **How it showed:** The sole voter and a snapshot member were restored from one backup. After `peer recover` at the voter, the member published its old database by itself.
- **Cause:** Its `publish.state` knows the manifest of the recovered registry, and the command [suspends only its own member](bug-recovered-voter-republishes.md).
- **Fix:** **Still open**, and not tried. The member cannot tell this from a recovery without a restore, so every snapshot member would have to wait for `peer publish`. `refresh: manual` avoids it.
- **Test:** `SnapshotFaultClusterTest.memberThatIsRestoredWithTheVoterPublishesOnlyOnCommand` is expected to fail.
- **Script:** `second_restored_member_republishes.py`.
