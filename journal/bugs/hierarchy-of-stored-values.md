# `WITHIN` walked the stored parents, not the published ones

- **Found by.** Two models, testing live members and the query engine.
- **Symptom.** `WITHIN` missed a child whose parent is stored in NFD, and put trees below row 0 although `null_values` lists that parent.
- **Cause.** A recursive view compared the values in the database, before normalization, `null_values` and `types`.
- **Fix.** `AncestorCursor` computes the pairs from scans of the published table. The view's SQL still describes the columns. A snapshot has the right pairs from its next publish.
- **Test.** `ServerHierarchyTest.walksThePublishedValues` fails without the fix.
- **Script.** `hierarchy_ignores_published_values.py` and `within_compares_stored_parents.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** The rows with children are in the peer's memory during a read, outside its budget. On 100,000 units, the median search for descendants took 1.7 s for 10.4 s in SQLite, and 1.8 s for 2.0 s in PostgreSQL. On 2,000 units it stayed at 80 ms.
