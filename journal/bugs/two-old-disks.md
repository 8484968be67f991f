# Four voters started with two old disks, and lost a change

- **Found by.** A model reading the journal; reproduced by a model testing the registry.
- **Symptom.** Three voters saved a deletion. Two of them were restored and started with the other two, and answers were `complete` at the version before.
- **Cause.** Without witnesses, `StartRule` accepted four of five voters after 10 s. These share only two with a write quorum. A mark that four voters stored in place of six witnesses had the same bound.
- **Fix.** Such a start needs all voters, or a running majority with the leader. Requiring four acknowledgements instead would stop all changes while two voters are down, including their replacement,
  and would not protect logs that 0.2.0 wrote. With witnesses, starts are unchanged and the write is stricter: without six witnesses it needs all five voters, or four and four ordinary witnesses.
  This also removes the only start in which an absent leader could count a forgotten acknowledgement, so that a query saw an entry that is overwritten later. That case was reasoned, and not reproduced.
  A voter whose replica ends after a failed write now resumes from the log in its memory. It had waited for absent voters, so a bare majority never saved again.
- **Test.** `OutageTest.twoOldDisksWaitForTheFifthVoter` and `voterOfBareMajorityResumesAfterFailedWrite` fail without the fix. `MarkTest` enumerates the new quorums. Two tests demanded the unsafe start, and now demand all five:
  `StartRuleTest`, and the test of torn appends in `OutageTest`.
- **Script.** `registry/k8_two_old_disks_lose_change.py` exits with 0, also with `--control`. Both now get a refusal.
- **Cost.** Availability. After an outage of the majority, a network without witnesses answers no query until its last voter returns or `peer recover` has run. With witnesses, a voter cannot write while another voter is down, fewer than six of its witnesses run, and fewer than four of those are no voters.
