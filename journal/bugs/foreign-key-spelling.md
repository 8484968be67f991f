# Text foreign keys lost joined rows in three layouts

- **Found by:** a model testing queries.
- **How it showed:** Rows were missing if the parent's value was in several rows, if the column had two foreign keys, or if a view replaced a parent with a foreign key of its own.
- **Cause:** The lookup counted rows instead of spellings, followed only the shortest key, and ignored the view.
- **Fix:** It counts spellings, tries each key, and takes the spelling that the view publishes. Parents that differ in spelling are [still open](parent-with-several-spellings.md).
- **Test:** `SqliteKeysTest.joinsAParentValueThatIsInSeveralRows`, `followsTheForeignKeyWhoseParentIsPublished` and `joinsAViewThatReplacesTheParent`.
- **Script:** `queries/foreign_key_spelling_loses_joined_rows.py` exits with 0, with and without `--control`.
- **Cost:** None.
