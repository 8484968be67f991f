# A member without a layout was in no list of an answer

- **Found by.** A model testing the core, with its checker.
- **Symptom.** Between `peer join` and the first saved layout, `covered`, `unreached` and `excluded` all omitted the name that `peer list` shows. No row was wrong or missing, since no mapping can name it yet.
- **Cause.** A version's graph had only the members with a layout, although the log records the join in a version too.
- **Fix.** The graph and `GET /v1/network` name those members apart, and an answer excludes them as `no_path`. The history checker expects exactly those of the answer's version.
- **Rejected.** Clients take each entry of the network's `peers` to have a layout, and `cluster up` waits for that list. An empty layout at the join would end that wait too early as well.
- **Test.** `AddressCommandTest.answerListsAMemberThatHasJoinedAndNotStarted` was expected to fail, and passes. `answerListsThePeersOfItsVersionBeforeAndAfterAFirstStart` now expects the member before its start too.
- **Script.** There is none; the tests run real peers.
- **Cost.** One more field in the listing. A coordinator of the previous release still omits the member.
