# A text foreign key to a table with an invisible primary key stopped all reads

- **Found by:** a model testing the clients and connectors. 0.2.0 does not have it.
- **How it showed:** With MySQL's generated `my_row_id`, every query was `database_error`.
- **Cause:** `SpellingGroups` required each column of the parent's primary key among those of `SELECT *`, and threw while the schema was built.
- **Fix:** Such a parent is ordered by its referenced key.
- **Test:** `ServerViewTest.foreignKeyJoinsATableWithAnInvisiblePrimaryKey` failed before.
- **Script:** `invisible_primary_key_fails_member.py`.
- **Cost:** None.
