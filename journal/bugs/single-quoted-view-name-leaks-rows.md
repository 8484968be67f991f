# A stored SQLite view that was named in single quotes escaped its check

- **Found by:** a model testing the follow-up fixes.
- **How it showed:** With `FROM 'inner_view'`, hidden rows were published after a reload removed the double-quoted column in that view's condition.
- **Cause:** `QuotedNameChecker` took each single-quoted token for a string.
- **Fix:** It also follows such a token if SQLite resolves it as a table.
- **Test:** `SqliteViewTest.checksAStoredViewInEachTablePosition`.
- **Script:** `single_quoted_view_name_leaks_rows.py` exits with 0, also under `--control`.
- **Cost:** None.
