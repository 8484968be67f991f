# A running member did not restore the layout that a recovery lost

- **Found by.** A model testing the core.
- **Symptom.** After `peer recover`, a member stayed `layout_changed` until its restart.
- **Cause.** It published its layout only when that changed.
- **Fix.** A recovery gives each member's entry the new version, and a member publishes again when its entry changes. A second recovery at a former voter stays refused, since members trust only their voters with the directory; the manual has the steps for that case.
- **Test.** `RestoredDiskTest.recoveryMakesRunningMemberPublishAgain`, and `membersFollowFormerVoterOnceTheyHaveItsDirectory` for those steps.
- **Script.** `core/recover_leaves_live_layout_stale.py` exits with 0, also with `--control`. `core/second_recover_strands_members.py` exits with 2, at the refusal, although its report allows one. `second_recover_procedure.py` replaces it: it also demands an unchanged log, follows the remedy, and exits with 0.
- **Cost.** Each running member sends two or three requests after a recovery.
