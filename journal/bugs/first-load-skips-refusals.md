# Any administrator could skip the refusals with `first_load=true`

- **Found by.** A model fixing [`POST /v1/mappings`](post-skips-refusals.md).
- **Symptom.** A member without mappings saved one that `PUT` refuses as `round_trip`.
- **Cause.** The leader could not tell `cluster up` from another client.
- **Fix.** If `cluster init` cannot read the databases, version 1 holds a digest of each mapping file that it defers (`DeferredMappings`). Only those texts load as written. The digests are request records, which 0.2.0 reads too.
- **Test.** `MappingValidatorTest.onlyTheFirstLoadOfATargetSkipsTheRefusals` fails without the fix. `MultipleHostsTest` loads deferred files on real processes.
- **Script.** None.
- **Cost.** Deferred files get the checks of a save if one of that peer's was edited after `cluster init`, or if 0.2.0 ran that command.
