# Row-level security without a policy emptied a table

- **Found by:** a model testing database servers.
- **How it showed:** After `ENABLE ROW LEVEL SECURITY`, a `complete` answer had no rows and no message.
- **Cause:** PostgreSQL denies all rows, with no error, if no permissive policy applies to the reading role.
- **Fix:** `PostgresRowSecurity` treats that as a missing privilege: the table and its views are withheld, and `status` names the cause. A `database_error` was the other option, but a failed publish would keep serving the rows that the owner has just hidden. It follows stored views with the role that each reads as, since an owner's view over a closed table is a common way to publish. [Functions](../server-settings.md#options) came later.
- **Limit:** For a view of `peer.yaml` it takes the names in the SQL. An alias that equals a closed table's name withholds the view if that also reads a table under a policy, and the transaction has opened the closed one.
- **Test:** `ServerSettingsTest.tableWithoutAPolicyIsWithheldWithItsViewsUntilItHasOne` failed before.
- **Cost:** One statement for each table that is described, and in a transaction only if it has opened a table with row-level security.
