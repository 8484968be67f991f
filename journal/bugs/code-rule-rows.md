# A rule over code tables lost its rows while its source was down, or had left

- **Found by:** a model testing mappings.
- **How it showed:** Letters that were joined to a copied code table vanished: from `complete` answers after a leave.
- **Cause:** Only the source's subquery supplied those rows.
- **Fix:** `CodeGoals` lists the rewritings that require only code tables, and the coordinator matches them on the layout. A link's rows count while some member reaches it, and have no source. A member stays the source of its copied code rows, since a row that joins them need not have passed through it.
- **Test:** `CodeRuleTest`. `RandomNetworkTest` now also fails the sources of such rules.
- **Script:** `mappings/link_loses_code_table_rows.py`, `mappings/known_k10_code_rule_while_down.py` exit with 0, with and without `--control`.
- **Cost:** Aggregates over such rules are computed at the coordinator, which also matches the code rows in each query. Not timed.
