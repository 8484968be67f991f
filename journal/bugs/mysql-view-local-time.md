# A MySQL view's TIMESTAMP is local time

- **Problem:** MySQL passes a `TIMESTAMP` through a view as a local time. Three fixes reconstructed UTC from it ([shifted](mysql-view-timestamp-shifted.md), [missing](mysql-view-timestamp-missing.md), [`NULLIF`](mysql-nullif-timestamp.md)). They left NULL in stored views, local time for some calls of `NULLIF`, and [a scan](mysql-view-timestamp-scan.md).
- **Fix:** The peer publishes what MySQL shows. `MySqlViewTimestamps` and `MySqlNullIfRewriter` are deleted; 597893b4 has them. This closes what those four files list as open, and replaces their tests.
- **Test:** `ServerViewTimestampTest`. Its `randomMySqlViewReadsAsInAPlainSession` draws expressions, view forms and zones. The former code fails the first seed, and this passed 150.
- **Cost:** On a MySQL server outside UTC, a view's timestamp differs from its table's, and the two do not join.
