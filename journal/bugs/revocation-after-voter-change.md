# A restore revived a revoked token after a change of the voters

- **Found by:** a model testing the operator's tools.
- **How it showed:** With a backup from before the founder handed over its voter role, a revoked token ran queries for 60 s. If the voters were replaced while the member was down, it worked for good.
- **Cause:** `RevocationExchange` counted a majority of the backup's voters, and a former voter answers with an empty set. Also, only the owner sent ids to a new voter.
- **Fix:** An exchange first has the voters confirm the member directory, and otherwise counts as neither read nor written. At its start and at each change of the voters, a voter copies the stored ids
  of the current and the previous voters (`RevocationCopier`), and repeats a failed copy every 5 s. An owner sends its ids at each such change too.
- **Limits:** A change of the voters does not wait for the copy, which starts when a voter learns of the change. The ids are lost if their owner is down and all their holders stop for good before that copy.
- **Test:** `RestoredTokensTest.backupThatNamesAFormerVoterRevivesNoToken` and `newVoterCopiesTheRevocationsOfAMemberThatIsDown` run real processes, and failed before.
- **Script:** `restore_revives_token_after_voter_change.py` failed before, with and without `--permanent`, and passes now.
- **Cost:** A new message, by which any member can read the ids of revoked tokens. One majority read before each exchange, which delays a revocation's reply by up to 3 s while the voters are silent; the token is refused before that. Not timed.
