# `COUNT(DISTINCT)` counts rounded quotients

- **Found by:** a model testing the clients, as a lead.
- **How it showed:** On a running peer, `COUNT(DISTINCT w / 7.0)` gave 1 for three values of `w` that differ only in their 17th digit. Only the answer should round, so the count should be 3.
- **Cause:** `RecordCounter`, `SourcedRows` and the reference evaluator round each argument to 16 digits before they aggregate.
- **Open:** No fix was built. A peer of 0.2.0 rounds the values that it sends for a count. Beside it, exact values would count an ordinary `1 / 3.0` twice, so a fix must negotiate exact arguments.
- **Test:** `PeerCountTest.countsQuotientsThatDifferOnlyAfterSixteenDigits` is expected to fail.
- **Script:** `leads.py`.
