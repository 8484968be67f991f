# Open: a restored backup revives revoked personal tokens

- **Found by:** a model reading the manual, which names it as a limit.
- **Cause:** Only the state directory records a revocation.
- **Why the peer cannot fix it alone:** Run 1: the operator makes a backup, loses the disk and restores it. Run 2: the same, with a revocation before the loss. The peer starts from the same bytes in both, and gets the same messages,
  since no other member knows of tokens. It must accept the token in run 1, so it does in run 2. A second file of revocations is restored with the first.
- **What would fix it:** Saving each revocation at the voters, and accepting no personal token after a start until they have answered. That needs a new kind of change, which voters of 0.2.0 cannot store, and no token could be
  revoked without a majority. It was not tried.
- **Test:** `PersonalTokensTest.restoredBackupRevivesNoRevokedToken` is expected to fail.
