# A member that was restored with the voter published its withdrawn rows again

- **Found by:** a model testing the fixes of the recovery.
- **How it showed:** The sole voter and a snapshot member were restored from one backup. After `peer recover` at the voter, the member published its old database by itself.
- **Cause:** Its `publish.state` knows the manifest of the recovered registry, and the command [suspended only its own member](recovered-voter-republishes.md).
  It did so by deleting that file after it had rewritten the log, so a crash between the two left the refresh on there too.
- **Fix:** A member replaces a suspended manifest by itself only if its running process has evidence against a restore: a publish on command, or a confirmation by voters with witnesses before the recovery.
  Voters without witnesses are no evidence, since they can confirm from the same backup until another member exposes them. `peer recover` no longer deletes a file, because its own member always restarts.
- **Test:** `SnapshotFaultClusterTest.memberThatIsRestoredWithTheVoterPublishesOnlyOnCommand`, and `PublisherTest.publishesAfterARecoveryOnlyIfThisProcessHasVerifiedItsDisk` for each kind of evidence.
- **Script:** `second_restored_member_republishes.py`.
- **Cost:** Availability. After a recovery, a snapshot member without that evidence is unreached until `peer publish`. Under ten members that is usually each of them, and otherwise those that started during the outage. Not timed.
