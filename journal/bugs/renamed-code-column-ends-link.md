# A renamed column of a code table hid the members behind it

- **Found by.** A model testing the fixes of layout changes.
- **Symptom.** After a hub renamed the label column of a code table, answers listed all members behind it, and said that it had withdrawn code rows.
- **Cause.** `WithdrawnCodeRows` finds the published cells by the names of table and column, and the earlier layout has the earlier names.
- **Fix.** `RetainedLinks` compares each link with the current layout under the link's names. A row still remains only if its cells are published.
- **Test.** `RetainedLayoutTest.renamedColumnOfACodeTableHidesNoOtherMember` fails without the fix.
- **Script.** `code_table_changes.py renamed` exits with 0.
- **Cost.** None was measured. A query that names a version before the rename is still `partial`.
