# `peer init` left a composite shelfmark unscoped

- **Found by:** a model testing mappings.
- **Symptom:** Two members stored `('NL', 1)`, and one's title appeared with the other's sender.
- **Cause:** `KeyAdvisor` scoped only single text columns.
- **Fix:** It scopes every shared column that a foreign key references, unless that is an authority number or URI, or in a proposed code table. That includes unique integers and texts of digits.
- **Test:** `ConfigDraftTest.scopesCompositeAndNumericKeysThatForeignKeysReference`.
- **Script:** `mappings/init_leaves_composite_key_unscoped.py` now exits with 0, also with `--control`.
- **Cost:** None. Existing files stay as they are.
