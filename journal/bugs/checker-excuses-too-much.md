# The history checker accepted causes that explain nothing

- **Found by:** a model reading the tests.
- **How it showed:** `verify` excused any refusal within 2 s of a fault at the leader or at one coordinator, and `database_error` for a join beside any write.
- **Cause:** Those rules date from before queries stopped needing a leader, went to a second coordinator, and could hold a member's snapshot.
- **Fix:** A fault at the leader explains only a failed publish. A refusal needs faults at two coordinators, or at the only one. A write explains no `database_error`.
- **Test:** `VerifierTest.catchesRefusalWhileMostVotersAndACoordinatorRun` and `catchesDatabaseErrorOfAJoinBesideAWrite` fail with the old rules.
- **Script:** `SEED=411 SNAPSHOTS=1 DURATION=50 bench/check-history` gave 13,961 answers and 704 refusals, of which none needed one of the removed causes.
- **Cost:** None at run time.
