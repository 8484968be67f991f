# A view on a database server read a new column under an accepted name

- **Found by:** a model testing the fix for [rebound names](view-name-binds-to-another-column.md), from a lead of its author.
- **How it showed:** On PostgreSQL, MariaDB and MySQL, the `peer.yaml` view `SELECT title, (SELECT note FROM p) AS note FROM a` gave a newly added `p.note` instead of `a.note`. `SELECT * FROM a UNION ALL SELECT * FROM b` gave a column that had replaced one of `b`.
- **Cause:** The server binds the view's SQL anew in each statement, and acceptance is by the names that it outputs.
- **Fix:** The accepted layout records the sources of these views too. When they differ, `ServerViewBindings` shadows each changed table with a `WITH` query and compares the `EXPLAIN` output under the earlier and the current names. The rule for positional wildcards is SQLite's, now in `SourceChanges`. Each snapshot compares the sources' columns, since the view's signature stays the same. All of it needs only `SELECT`.
- **Not used:** A rule by names alone would withhold `SELECT note FROM a WHERE id IN (SELECT id FROM p)` when `p` gains `note`. It applies only where the shadowed view has no plan: PostgreSQL's `GROUP BY` of a primary key alone, an index hint, or two sources of one name.
- **Limits:** The record begins at the first start of this release. MariaDB's plan has the whole view, so all its columns are withheld.
- **Test:** `ServerViewTest.newColumnOfASubqueryTakesNoUnqualifiedName` and `newColumnOfAUnionTakesNoAcceptedPosition` were expected to fail. `ServerViewBindingsTest` has further leaks, and the ordinary views that must stay.
- **Script:** `server_view_leaks.py` and `server_view_lifecycle.py`.
- **Cost:** One catalog query for each view that a snapshot reads. In one run of 200 one-row queries on a loaded machine, the median went from 11.9 to 12.4 ms on PostgreSQL and from 11.8 to 14.2 ms on MariaDB. Release 0.2.0 cannot read the `sources` field, which a peer on a server now writes too.
