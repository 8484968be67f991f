# `WITHIN` found no child if the parent column had no foreign key

- **Found by.** A model testing [the walk on published values](hierarchy-of-stored-values.md). No release has this bug.
- **Symptom.** With `id INTEGER` and `parent_id TEXT`, or a parent that differs from its key in case under a case-insensitive collation, each row was the top of its own tree. The answer was `complete`.
- **Cause.** The database had compared the two columns with its own conversions. The peer compares published values, and only a foreign key gave the parent the key's spelling.
- **Fix.** `AncestorCursor` reads the parent in the key's type. The parent column of a hierarchy gets the spellings of a unique key, as a foreign key does, so a join agrees with `WITHIN`.
- **Test.** The two tests `ServerHierarchyTest.parentWithoutAForeignKey…` fail without the fix.
- **Script.** `hierarchy_without_foreign_key_loses_children.py --servers` exits with 1 before the fix, and with 0 after it.
- **Cost.** Such a text column is published in its key's spelling, which is checked against the table after each commit. Without a change token, that is each read. On 50,000 rows in MariaDB, the first lookup of a parent after a commit took 302 ms for 31 ms, and `WITHIN` 557 ms for 328 ms.
