# A departed process answered for its successor

- **Found by.** A model testing the core.
- **Symptom.** A member left, and another server joined under its name. A relay whose poll waited at a paused voter asked the departed process, and answers were `complete` with its rows for up to 25 s.
- **Cause.** A relay resolves a name in its own directory, which no query confirms. The departed process answered although it knew of its leave.
- **Fix.** A process that knows that it is no member reads its database for no subquery. [Another fix](expelled-process-answers.md) covers one that does not know.
- **Test.** `OutdatedRegistryTest.memberThatHasLeftAnswersNoSubquery`.
- **Script.** `stale_relay_reads_departed_member.py`.
- **Cost.** One lookup in the directory for each batch. Not timed.
