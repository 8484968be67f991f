# One slow member emptied a join

- **Found by:** a model checking recorded requests.
- **How it showed:** All members were `timeout`, with no rows.
- **Cause:** A probe dropped all results if one overflowed, so the slow member used up each round.
- **Fix:** Its timeout is recorded, and later rounds skip it.
- **Test:** `QueryExecutorTest.stalledPeerUsesUpOnlyOneProbeOfAJoin`.
- **Script:** `history/slow_member_empties_probed_join.py` exits with 0, with and without `--control`.
- **Cost:** A member that is slow only for the probe is unreached.
