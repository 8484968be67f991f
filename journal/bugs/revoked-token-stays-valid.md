# A revoked token stayed valid on a full disk, and at a restored sole voter

- **Found by.** A model testing the registry, and a review of the journal.
- **Symptom.** On a full disk the revocation failed, and the token still got answers. A sole voter that was restored with its log accepted a revoked token if only members without the backup ran.
- **Cause.** Memory changed only after both files were written. The sole voter's acknowledgement waited for no backup, and its start read any one member.
- **Fix.** A revocation changes memory first, and is acknowledged once the registry has it. The files are retried.
  With at most two voters, a voter's revocation waits for one holder. A start whose token file is a copy, by its `FileStamp`, reads all holders. `peer resume` overrides that.
- **Rejected.** Reading all holders at each start would let any stopped member block all personal tokens.
- **Limits.** The revert of a whole file system, or a backup from before this release, still reads only one holder. A revocation that got 503 can be lost by a restore, as its error says.
- **Tests.** `PersonalTokensTest.revocationTakesEffectWhileTheDiskFailsAndIsWrittenLater`, and `RestoredTokensTest.soleVoterWithARestoredLogRevivesNoTokenWhileItsHolderIsDown`, which restores the log.
- **Script.** `revocation_on_full_disk_keeps_token.py`.
- **Cost.** At such a voter a revocation takes one more round trip, and gets 503 while no other member runs. The token is refused all the same.
