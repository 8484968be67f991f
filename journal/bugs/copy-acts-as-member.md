# A copy of a state directory acted as the member

- **Found by.** A model reading the journal, and models testing the registry and the operations.
- **Symptom.** A copy answered from its own database while the original was paused. A copy with the original's host and port saved its layout, which stayed until the original restarted.
- **Cause.** Only a probe told a copy from the original, and it needs a running original. It was skipped for an unchanged address, and the original published again only if its address had been replaced.
- **Fix.** A peer records its machine and directory in `location` (`StateLocation`). The `peer` commands refuse the directory elsewhere until its operator deletes that file. Nothing on a disk tells an exact clone of a machine
  from a restart. For that case, and for copies without the file, other members probe an unchanged address too before the first change, and a poll tells each member when its entry or layout has changed, so that it publishes its own again.
- **Test.** `AddressCommandTest`: `copyIsRefusedUntilItsOperatorDeletesTheLocationFile`, `copyWithTheAddressOfARunningMemberSavesNothing` and `pausedMemberRestoresTheLayoutThatACopyWithItsAddressSaved`; `StateLocationTest`.
- **Script.** `registry/k14_copy_answers_for_paused_member.py` and `operations/staging_copy_replaces_layout.py` exit with 0, also with `--control`, and the latter with `--paused`.
- **Cost.** A move or a new host name needs the deletion of `location`. A start waits up to 3 s for its probe. A change of a member's entry or layout makes it send requests that change nothing. New protocol fields.
