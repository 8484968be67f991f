# A probe missed the values of an SQLite view's compound subquery

- **Found by:** a model testing the connectors.
- **How it showed:** `IN ('1793', ...)` missed an integer that the scan showed as text.
- **Cause:** The subquery has the affinity of one branch and the values of all.
- **Fix:** Such a view is scanned for columns without an index.
- **Test:** `SqliteViewTest.probesFindTheValuesOfASubqueryWithSeveralAffinities`.
- **Script:** None; it was a lead, which the test reproduces.
- **Cost:** The peer tests those conditions itself.
