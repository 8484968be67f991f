# A copy of a cluster that had run once answered for a member

- **Found by.** A model testing the follow-up fixes of the registry and the snapshots.
- **Symptom.** A copy of a stopped loopback cluster ran and stopped. Later it started a peer that was down in the running original, whose `complete` answer then had the copy's rows.
- **Cause.** The copy's first start overwrote each `location`.
- **Fix.** That start creates the file `copied`, with which each later start checks the ports of the stopped peers.
- **Test.** `CopiedClusterTest.copyThatHasRunStartsOnlyWithoutTheOriginal`.
- **Script.** `started_copy_answers_for_member.py` exits with 0, also with `--control`.
- **Cost.** A copied cluster also refuses to start a peer while an unrelated process holds a stopped peer's port, until `copied` is deleted.
