# An unused SQLite view with the name of a column stopped the peer

- **Found by:** a model testing the follow-up fixes.
- **How it showed:** A published view selected the column `place`, and an unpublished view `place` was invalid. The peer did not start; the release does.
- **Cause:** `QuotedNameChecker` checked each stored view that had the name of any token.
- **Fix:** It compiles the query with an unknown name in place of the token, and checks the view only if SQLite then misses a table.
- **Test:** `SqliteViewTest.ignoresAnInvalidStoredViewThatHasTheNameOfAColumn`.
- **Script:** `unrelated_view_blocks_start.py` exits with 0, also under `--control`.
- **Cost:** One compilation for each such token when the schema is read.
