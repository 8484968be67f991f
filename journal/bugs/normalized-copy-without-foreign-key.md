# A copy through `TRIM` crosses letters if its target has no foreign key (open)

- **Found by:** a model testing the fixes of keys.
- **How it showed:** A mapping copied a relayed key and its foreign key through `TRIM` into two unlinked columns. Two letters with one shelfmark gave 4 pairs for 2 in a `complete` answer, as in 0.2.0.
- **Cause:** `InheritedLinks` passes a link on only through reversible functions.
- **Fix:** None was attempted. Declare the column under `references` at the target.
- **Test:** `CaseFilesTest.normalizedCopyWithoutAForeignKeyCrossesNoRows` is expected to fail.
- **Script:** `normalized_copy_without_foreign_key.py`.
