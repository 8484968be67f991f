# A main rule that writes the key alone crossed rows

- **Found by:** a comparison on generated networks; a model testing mappings reproduced it through `PUT`.
- **Symptom:** Despite `SET KEYS BY ROW`, two letters in one box gave 4 pairs of title and sender.
- **Cause:** Clause 2 and `ambiguous_key` both required a parent rule with a second source column.
- **Fix:** Two rules that each write a column of the source row that the other lacks now qualify too. With `SET KEYS BY ROW` the key gets clause 2, and without `SET KEYS` it is refused.
- **Test:** The cases `key_by_row_key_only_parent` and `refuse_key_only_parent`.
- **Script:** `mappings/known_k2_key_only_parent.py` now exits with 0, also with `--control`.
- **Cost:** Such a mapping now needs `SET KEYS`.
