# Two LEFT JOINs from a code table did not combine members

- **Found by:** a model testing answers.
- **How it showed:** A letter of one member and a person of another came as two padded rows.
- **Cause:** Each optional group looked attached to the constant table, so both had to match on one path.
- **Fix:** `GoalSplitter` attaches at most one such group to a component of constant tables, and splits the others into a union.
- **Test:** `RandomPageTest`, third form.
- **Script:** `answers/left_joins_from_code_table_miss_rows.py` exits with 0, with and without `--control`.
- **Cost:** Such queries need more joins at the coordinator.
