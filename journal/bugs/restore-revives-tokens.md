# A restored backup revived revoked personal tokens

Models found three forms, each after the fix of the one before. [The registry's log](../token-revocations.md) replaced all three fixes.

| How it showed | Cause | First fix, and what it left |
| --- | --- | --- |
| A token that was revoked after a backup worked again once that backup was restored. | Only the state directory recorded a revocation, and no file in it can tell a restore from a restart. | The voters stored the ids outside the log (`RevocationExchange`), and a start suspended its tokens until they had answered. Revocations under 170d5c1c left no record. |
| With a backup from before the founder handed over its voter role, a revoked token ran queries for 60 s. If the voters were replaced while the member was down, it worked for good. | The exchange counted a majority of the backup's voters, and a former voter answers with an empty set. Only the owner sent ids to a new voter. | The exchange first confirmed the directory, and voters copied ids from each other (`RevocationCopier`). A change of the voters did not wait for that copy. |
| A sole voter revoked a token while one of two members was down, was restored while the other was down, and accepted the token until a minute after that one returned. | A write and a read each needed one member, and these need not be the same. | The write needed all members, and had a warning until then. A restore despite the warning still revived the token. |

- **Tests:** `RestoredTokensTest`, on real processes, has each form: `restoredMemberAcceptsOnlyTheTokensThatWereNotRevoked`, `backupThatNamesAFormerVoterRevivesNoToken`,
  `voterChangeJustAfterARevocationRevivesNoToken` and `soleVoterRevivesNoTokenWhileTheHolderOfItsRevocationIsDown`.
