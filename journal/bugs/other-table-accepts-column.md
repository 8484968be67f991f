# Another table, or its column, in a view accepted the new column of its name

- **Found by:** a model testing the follow-up fixes of the registry and the snapshots.
- **How it showed:** Publish the view `SELECT * FROM letter`, add `letter.note`, and append `WHERE title NOT IN (SELECT d.note FROM donor d)`. After a restart the view published `letter.note`. Appending `, donor` to its `FROM` published `letter.donor`.
- **Cause:** `AcceptanceFilter` searched the whole SQL for names, and excluded the places that were known to name no column. Three patches each left a gap.
- **Fix:** `SelectList` reads only the outermost select list, whose items each name a result column, and stops at the first token that the dialects read differently. A name that a wildcard gives too is not accepted. SQL without a wildcard names all its columns.
- **Test:** `AcceptanceTest.columnOfAnotherTableNamesNoColumn` and `tableAfterACommaNamesNoColumn` were expected to fail before. `otherTextNamesNoColumn` and `selectedColumnOfAnotherTableAcceptsNoColumnOfAWildcard` are new. Two tests that required acceptance by a filter now require the opposite.
- **Script:** `connectors/catalog_keys_and_views.py view_edit` exited with 1 before the fix, and with 0 after it.
- **Cost:** A column that only a view's filter names needs `accept-layout` or a setting.
