# An SQLite view published hidden rows once its quoted column was gone

- **Found by:** a model testing the connectors.
- **How it showed:** After `RENAME COLUMN`, `WHERE NOT "restricted"` held for every row.
- **Cause:** SQLite reads an unknown name in double quotes as a string, and the driver cannot turn that off.
- **Fix:** Each view of `peer.yaml` is also compiled with backticks in place of double quotes. So is each stored view that is published or that a view names: a model testing the fix showed the same leak there, after a reload recreated the table.
- **Test:** `SqliteViewTest.withholdsAViewWhoseQuotedColumnDisappears` and `withholdsEachViewOverAStoredOneWhoseQuotedColumnDisappears`.
- **Script:** `connectors/sqlite_view_quoted_column_leaks_rows.py` exits with 0, with and without `--control`. `sqlite_stored_view_leaks_rows.py` exits with 0.
- **Cost:** A view with a string in double quotes is withheld until it has single quotes.
