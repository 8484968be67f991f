# Open: a view on a database server can read a new column under an accepted name

- **Found by:** a model testing the fix for [rebound names](bug-view-name-binds-to-another-column.md), from a lead of its author.
- **How it showed:** On PostgreSQL and MariaDB, the `peer.yaml` view `SELECT title, (SELECT note FROM p) AS note FROM a` gave a newly added `p.note` instead of `a.note`. `SELECT * FROM a UNION ALL SELECT * FROM b` gave a column that had replaced one of `b`. The tests show both on MySQL too.
- **Cause:** The server binds the view's SQL anew in each statement, and acceptance is by the names that it outputs.
- **Why it stays:** No fix was built before the release. The one for SQLite compiles the view against the earlier columns, in a database of its own; on a server a peer may only `SELECT`. A rule by names alone was considered: it would withhold `SELECT note FROM a WHERE id IN (SELECT id FROM p)` when `p` gains `note`. Shadowing each source with a `WITH` query of its earlier columns and comparing plans is untried.
- **Test:** `ServerViewTest.newColumnOfASubqueryTakesNoUnqualifiedName` and `newColumnOfAUnionTakesNoAcceptedPosition` are expected to fail.
- **Script:** `server_view_leaks.py`.
