# On PostgreSQL, a view's whole-row value included a new column

- **Found by:** the model that fixed [rebound names on a server](server-view-reads-new-column.md).
- **How it showed:** The `peer.yaml` view `SELECT to_jsonb(l) AS data FROM loan l` included a column that `loan` had gained.
- **Cause:** Acceptance is by the names that a view outputs, and a row value names no column.
- **Fix:** If a column's plan has a row value, it is compared with the plan without the added columns, and the column is withheld if they differ.
- **Similar case:** [Stored views](stored-view-row-value.md).
- **Test:** `ServerViewBindingsTest.wholeRowValueWithANewColumnIsWithheld` failed before.
- **Script:** `server_view_lifecycle.py`.
- **Cost:** Not timed.
