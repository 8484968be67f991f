# `POST /v1/mappings` skipped the refusals

- **Found by:** a model reading the journal.
- **Symptom:** It saved a mapping that `PUT` refuses as `round_trip`.
- **Cause:** `cluster up` loads its files through that route, which therefore checked only for unbounded cycles.
- **Fix:** The route has the checks of `PUT`. `cluster up` sends `first_load=true`, which the leader honours only for new names at a target that has no mapping.
- **Test:** `RefusalClusterTest.checkAndSaveRefuseASwapAlikeAndAMemberThatIsDownBlocksNoSave`, `MappingValidatorTest.onlyTheFirstLoadOfATargetSkipsTheRefusals`.
- **Script:** None.
- **Cost:** A program that posts such a mapping now gets 400. A [later fix](first-load-skips-refusals.md) limits the parameter to the files of `cluster init`.
