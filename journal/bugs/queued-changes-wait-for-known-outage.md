# Queued changes each waited for a leader in a known outage

- **Found by.** A model testing the core.
- **Symptom.** Without a majority, 48 concurrent deletions got 503 after 4, 7 and 11 s.
- **Cause.** A peer sends 16 changes at a time, and each waited 2 s before it checked for a majority.
- **Fix.** For 2 s after a check has failed, a change checks at once.
- **Test.** `RestoredDiskTest.manyChangesWithoutAMajorityFailInLessThanTheSumOfTheirWaits`.
- **Script.** `concurrent_changes_without_majority_take_long.py`.
- **Cost.** None.
