# A named version read the successor of a departed member

- **Found by.** A model testing the core.
- **Symptom.** A member left, and another archive joined under its name. A query for a version before the leave was `complete` with the new archive's rows.
- **Cause.** `NetworkView.replaceGraph` asked only whether the name has a layout now.
- **Fix.** The view has the version of each name's last departure. A name that has left since the named version, or was only a link in it, is `unreachable`.
- **Test.** `RestoredDiskTest.earlierVersionDoesNotReadTheSuccessorOfADepartedMember`.
- **Script.** `earlier_version_reads_successor_of_departed_member.py`.
- **Cost.** One pass over the revisions for each new graph. Not timed.
