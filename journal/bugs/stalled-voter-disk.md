# A voter with a stalled disk kept its clients

- **Found by.** A model testing the core.
- **Symptom.** While `fsync` blocked at a former leader, every change waited there for 30 s. Mirrors that polled a stalled follower did not learn of a withdrawal.
- **Cause.** The blocked Raft thread could not step down, so the voter went on reporting a leader, and its transport still answered.
- **Fix.** A voter whose Raft thread has spent 5 s in one task reports no leader, and sends its waiting changes to other voters. Its pollers move on when their poll ends, within 20 s.
- **Test.** `VoterFaultTest.changesGoOnWhileTheDiskOfTheFormerLeaderStalls`.
- **Script.** `core/stalled_leader_blocks_changes.py` and `core/stalled_follower_keeps_withdrawn_rows.py` exit with 0, also with `--control`.
- **Cost.** A change whose flush takes over 5 s is repeated, and its reply then lacks its warnings.
