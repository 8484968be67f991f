# A comment in a folded view still published hidden rows

- **Found by:** a model testing the fixes of answers and tools.
- **How it showed:** Under `>-`, a `#` comment on MariaDB swallowed the `WHERE`. So did a `--` comment after `/* the donor's wish */`.
- **Cause:** The check knew only `--`, and took each apostrophe for the start of a literal.
- **Fix:** It knows `#` on MariaDB and MySQL, block comments, quoted names and backslash escapes.
- **Test:** `PublishingTest.refusesAFoldedMariaDbViewWithALineComment`.
- **Script:** `folded_view_comment_leaks_rows.py` exits with 0, with and without `--control`.
- **Cost:** Such a view must be a `|` block.
