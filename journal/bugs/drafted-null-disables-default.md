# A drafted `NULL` disabled a default, without a warning

- **Found by:** a model testing mappings.
- **Symptom:** The next mapping's `WHERE suppressed = 0` dropped all relayed rows, and neither save warned.
- **Cause:** The draft listed every column, and `RelayCheck` assumed that a default always applies.
- **Fix:** The draft leaves an unmatched column with a default unlisted, and names it in a comment. `blocked_relay` counts a default only if some incoming rule does not list the column.
- **Test:** `MappingDrafterTest.omitsAColumnWithADefaultAndWarnsOfAListedNull`.
- **Script:** `mappings/drafted_null_disables_default.py` now exits with 0, also with `--control`.
- **Cost:** None.
