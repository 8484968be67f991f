# A text constant behind a `LEFT JOIN` made a MySQL view unreadable

- **Found by:** a model testing the clients and connectors. 0.2.0 has the bug too.
- **How it showed:** Each read failed with "a value of column access exceeds 67108864 bytes".
- **Cause:** MySQL 9.6 folds `access IS NULL` to false, also in a row without a match. The read then gave SQL NULL, which marks an oversized value.
- **Fix:** The condition is `coalesce(octet_length(access), -1) < 0`. MySQL also folds `octet_length(access) IS NULL`, and `<=> NULL` was true for a numeric constant in a matched row.
- **Test:** `ServerViewTest.constantBehindAnOuterJoinIsNullWithoutAMatch`.
- **Script:** `mysql_outer_joined_text_constant_fails_view.py`.
- **Cost:** Not timed.
