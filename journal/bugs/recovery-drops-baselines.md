# `peer recover` broke the working rules of a partly broken mapping

- **Found by.** A model testing the operator's tools.
- **Symptom.** After a recovery, a mapping with one broken rule lost all its rules, and restoring the layout no longer repaired it.
- **Cause.** The new log had only the revisions in force, without the earlier layouts that give a broken mapping its meaning.
- **Fix.** The recovery keeps what a compaction of the history keeps.
- **Test.** `RetainedLayoutTest.recoveryKeepsTheMeaningOfABrokenMapping`. Its scenario fails with only the revisions in force.
- **Script.** `recovery_breaks_fitting_rules.py`.
- **Cost.** None. A mapping that an earlier recovery has broken must still be saved again with `mapping put`, because its layouts are gone.
