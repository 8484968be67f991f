# Queries got `outcome_unknown`, and `version_unconfirmed` on a healthy network

- **Found by:** the history checker.
- **How it showed:** A query whose coordinator fell silent got `outcome_unknown`, although it changes nothing. One whose upload took 820 ms of 1,000 got `version_unconfirmed`, 16 times of 16.
- **Cause:** The asking peer passed on the error of the last attempt.
- **Fix:** `FailureDiagnosis` reports the first as `unavailable`. It reports the second as `deadline_exceeded`, if the query started with under a second and under half of its timeout.
- **Test:** `QueryRouterTest.queryOfASilentCoordinatorHasNoUnknownOutcome` and `slowUploadIsNotBlamedOnTheVoters`. `versionThatIsConfirmedTooLateGivesARefusalInsteadOfTimeouts` had used a slow upload to make its confirmation late, and now delays the confirmation itself.
- **Real processes:** Both cases gave the new codes.
- **Cost:** Not timed. Both queries are still refused with 503: one [may have ended its coordinator](../../docs/querying.md#limits), and the other has no time left.
