# A table that `peer.yaml` had withdrawn was served until a publish ended

- **Found by.** Models testing the history of queries, the registry, imports and the operator's tools.
- **Symptom.** A snapshot member restarted without a table, or with a narrower view. `complete` answers had those rows for as long as its publish took, its OAI-PMH endpoint stalled, or it lacked the voters.
- **Cause.** Only a committed manifest withdrew anything. The publisher left that commit to a publish that was due, and even its own withdrawal first verified, copied and mirrored the snapshot.
- **Fix.** `SnapshotGate` compares each own snapshot with `peer.yaml` before the member evaluates, summarizes, confirms or transfers it. It needs only `publish.state`, or else the manifest.
  The first step of the publisher then commits the same file under the smaller layout, which no mirror or cache answers for. The copy of the remaining tables and the publish follow.
- **Rejected.** A first commit without any file would make the mirrors erase the only other copy. A publish without the copy would leave the remaining tables unreached while a source stalls.
- **Limit.** A member that cannot reach the voters cannot tell its mirrors and the coordinators' caches, just like one that is down.
- **Tests.** `PublisherTest.withdrawalNeedsNeitherTheVotersNorTheNextExport`, and the property test `RandomWithdrawalTest`.
- **Scripts.** `plain_answer_has_withdrawn_table.py`, also with `--cut`; both `stale_answer_has_withdrawn_table.py`; `stale_answer_has_withdrawn_rows.py`; `withdrawal_waits_for_whole_publish.py`; `stalled_endpoint_delays_withdrawal.py`.
- **Cost.** After such an edit the whole member is `layout_changed` until its other tables are copied, and an edited view is absent until the publish ends. That takes up to two more builds and transfers, and two more versions. Not timed.
