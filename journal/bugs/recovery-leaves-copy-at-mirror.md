# A mirror kept the snapshot of an owner whose join a recovery had lost

- **Found by.** A model testing the operator's tools.
- **Symptom.** The file with a withdrawn row stayed at the mirror for good. No query returned it.
- **Cause.** Without any manifest of the owner, the copy looked like one whose first commit is still undecided.
- **Fix.** After a recovery, a mirror erases the copies of an owner without a manifest, unless this process has staged one that is undecided.
- **Test.** `MirrorServiceTest.mirrorErasesTheCopyOfAnOwnerWhoseManifestsARecoveryHasLost`.
- **Script.** `recovery_leaves_copy_at_mirror.py`.
- **Cost.** In a recovered network, a mirror that restarts during an owner's first publish fetches that snapshot again.
