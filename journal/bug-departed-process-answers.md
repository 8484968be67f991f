# A departed process answered for its successor (partly open)

- **Found by.** A model testing the core.
- **Symptom.** A member left, and another server joined under its name. A relay whose poll waited at a paused voter asked the departed process, and answers were `complete` with its rows for up to 25 s.
- **Cause.** A relay resolves a name in its own directory, which no query confirms. The departed process answered although it knew of its leave.
- **Fix.** A process that knows that it is no member reads its database for no subquery. An expelled process that is itself cut off from the voters does not know, and still answers such a relay.
  Closing that needs the member's key in each subquery, and was not built.
- **Test.** `OutdatedRegistryTest.memberThatHasLeftAnswersNoSubquery`. The open case has no test.
- **Script.** `stale_relay_reads_departed_member.py`.
- **Cost.** One lookup in the directory for each batch. Not timed.
