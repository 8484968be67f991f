# `SET KEYS BY ROW` only silenced the refusal

- **Found by:** a model testing mappings.
- **Symptom:** With a second use of the key, for the answered letter, the mapping was saved and gave 4 rows in place of 2.
- **Cause:** The key kept clause 4, and only mappings without `SET KEYS` were checked for that.
- **Fix:** The mapping is refused, also if its previous version had no `SET KEYS`. The message says to join the row that is meant, which gives the right rows.
- **Test:** The cases `refuse_ineffective_by_row` and `accept_by_row_with_joined_reference`, and `KeyCheckTest`.
- **Script:** `mappings/keys_by_row_only_silences_refusal.py` now exits with 0, also with `--control`.
- **Cost:** None. Saved mappings stay in force, and `network check` reports them.
