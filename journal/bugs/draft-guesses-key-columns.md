# `mapping draft` used the wrong key columns

- **Found by:** a model testing mappings.
- **Symptom:** Drafts made a letter's key from an accession number or a year, and joined a foreign key to `person.id` although it references `legacy_id`. Letters got each other's senders.
- **Cause:** `NameMatcher` guessed keys from names, and ignored the declared primary key and the referenced column.
- **Fix:** A key is made from a column only if that is declared unique, and otherwise from the whole row. Foreign keys are followed to the column that they reference, at the source and at the target. A part of a composite primary key is left to fill in.
- **Test:** `MappingDrafterTest.makesNoKeyFromALocalColumnThatRowsShare` and `followsAForeignKeyToTheColumnThatItReferences`.
- **Script:** `mappings/draft_uses_wrong_key_column.py` now exits with 0, also with `--control`. So does `tools/draft_joins_wrong_parent_column.py`, from a model testing the tools.
- **Cost:** None. Mappings saved from earlier drafts stay as they are.
