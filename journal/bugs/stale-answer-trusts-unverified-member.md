# Without a majority, a member confirmed rows that it had withdrawn

- **Found by.** Models testing the history of queries and the registry.
- **Symptom.** An answer with `max_staleness_ms` had the rows of a member that had left and restarted, had been restored from a backup, or had been expelled. By the code, a suspended coordinator also exceeded that limit.
- **Cause.** A member confirmed from its disk, which records no removal and can be old. The age of a confirmation used only the monotonic clock.
- **Fix.** `PublicationConfirmer` confirms nothing before a majority has answered this process, or if it knows a later manifest. A leave or expulsion is announced to the member first, since nobody accepts its key afterwards.
  It then confirms nothing until a majority has answered it after that request's timeout. The age is the larger of both clocks'.
- **No fix is possible** for an expulsion across a partition. On the member's side, no message differs from those of a run in which the voters have only crashed, and there the query must be answered.
  Refusing the expulsion would make a dead member impossible to expel. The response warns instead. The replacement of a key has the same limit.
- **Tests.** `RandomWithdrawalTest`, `PublisherTest.memberThatKnowsALaterManifestThanItsDiskConfirmsNothing` and `StaleReadsTest`.
- **Scripts.** `stale_answer_has_rows_of_left_member.py`, `stale_answer_after_restore_has_withdrawn_row.py`, and `stale_answer_has_rows_of_expelled_member.py` with `--restart` and `--notified`. Its plain case now accepts the warning.
- **Cost.** A member that restarts during an outage is unreached until that ends, and so is one that has lost its snapshot's file. Expelling a silent member takes up to 2 s longer. There is one new message type.
