# Open: a member without a layout is in no list of an answer

- **Found by.** A model testing the core, with its checker.
- **Symptom.** Between `peer join` and the first saved layout, `covered`, `unreached` and `excluded` all omit the name that `peer list` shows. No row is wrong or missing, since no mapping can name it yet.
- **Decision.** The answer stays. It describes one graph version, and its lists name exactly the `peers` of `GET /v1/network` in that version. A member enters both with its first layout. Each way to list it earlier breaks something that works:

  | Change | What it breaks, by reading the code |
  | --- | --- |
  | List it as `no_path` in the answer alone | The answer names a peer that its version lacks. History checkers compare the two, also while a member joins again; `AnswerVerifier.checkExcluded` is one. |
  | List it in `GET /v1/network` too | Clients take a listed peer to have a layout. `cluster up` waits for that list before it saves mappings, and `Auditor` reads `GET /v1/peers/NAME` for each entry. |
  | Save a layout with the join | `peer join` reads no `peer.yaml`. An empty layout would end that wait too early as well. |

  Coordinators of 0.2.0 would also keep omitting it, so the lists of one version would depend on the coordinator.
- **Test.** `AddressCommandTest.answerListsThePeersOfItsVersionBeforeAndAfterAFirstStart` compares all three lists with the version's peers, before and after the start.
  `answerListsAMemberThatHasJoinedAndNotStarted` stays an expected failure, since the contract says "every other member".
- **Script.** `joined_member_is_in_no_coverage_list.py` compares the answer with `GET /v1/members`, which lists addresses and is not tied to the answer's version.
