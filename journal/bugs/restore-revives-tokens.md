# A restored backup revived revoked personal tokens

- **Found by:** a model reading the manual, which named it as a limit.
- **How it showed:** A token that was revoked after a backup worked again once that backup was restored.
- **Cause:** Only the state directory recorded a revocation, and no file in it can tell a restore from a restart.
- **Fix:** Other members store the ids of a peer's revoked tokens (`RevocationExchange`), and a start suspends its personal tokens until they have answered. The set only grows, so it needs no order and no log entry,
  which voters of 0.2.0 could not store. A write needs a majority of the voters without the peer itself, and a read no more voters than a query. `revoked-tokens` keeps the ids locally, so that new voters get them.
- **Limits:** A revocation takes effect without a majority too, with a warning, and is lost if the peer's disk is lost before the voters return. Revocations under 0.2.0 left no record.
  A change of the voters needed [a further fix](revocation-after-voter-change.md).
- **Test:** `PersonalTokensTest.restoredBackupRevivesNoRevokedToken` restores one file. `RestoredTokensTest` restores both on real processes, at a member and at the sole voter.
- **Script:** None.
- **Cost:** A new message and two kinds of file. After a start, personal tokens get 503 until the voters have answered, which takes up to 2 s longer if one is silent. So does a revocation.
  A peer with personal tokens sends one request a minute to each holder. Not timed.
