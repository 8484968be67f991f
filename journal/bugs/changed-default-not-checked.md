# A changed default let a suppressed row return

- **Found by:** models testing mappings and snapshots.
- **Symptom:** A default that a live member is refused as `round_trip` was saved at a snapshot member, or together with a new type of its column.
- **Cause:** The check asked the old snapshot for rows of the new layout, and got none. `Layout.copyDefaults` kept the new default of a new or retyped column, so nothing seemed changed.
- **Fix:** The check reads the snapshot that the publish is about to commit. Its refusal goes to the owner alone, because it quotes unpublished rows. A new or retyped column counts as having had no default.
- **Test:** `RefusalClusterTest.defaultOfASnapshotMemberIsCheckedWithItsNewSnapshot`, `MappingValidatorTest.defaultOfARetypedOrNewColumnIsChecked`.
- **Script:** `mappings/snapshot_member_skips_default_check.py`, `mappings/default_with_new_type_skips_check.py` and `snapshots/snapshot_defaults_skip_round_trip_check.py` pass, also with `--control`.
- **Cost:** A snapshot member cannot publish while its default is refused. Renaming a column whose default already has a conflict is refused.
