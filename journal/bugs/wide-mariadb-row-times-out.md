# A MariaDB row of 117 MB gives `timeout` (not changed)

- **Found by:** a model testing the limits of publishes.
- **How it showed:** On a loaded machine, with 117 MB in 1, 8 or 30 cells, `SELECT *` was `partial` with `timeout` at a `timeout_ms` of 5,000, in all but one run.
- **Cause:** The time does run out. The server took 0.6 to 1.5 s for each read of the one cell, and its log showed two or three reads for each query.
  At a `timeout_ms` of 40,000, the one cell gave `database_error` after 2 to 8 s, with the column's name in the peer's log. Several cells gave `row_limit` after 17 s.
- **Why it stays:** The answer is `partial` and its reason is true. The server's `octet_length` of the stored cell took 0.14 s against 0.4 s for its converted text, so testing that first would only move the size at which the time runs out.
- **Test:** None, since the reason depends on the machine's speed. `ServerEnginesTest.oversizedValueFailsOnlyTheSubqueriesThatReadIt` covers the error.
- **Script:** `wide_mariadb_row.py`.
