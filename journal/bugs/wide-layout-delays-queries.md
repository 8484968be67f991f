# One member's wide layout delayed everybody's queries

- **Found by:** a model testing resource limits and process lifecycles, as a lead.
- **Symptom:** With 60 tables of 700 columns at one member, an unrelated query was reported to get 503 after the coordinator's start.
- **Cause:** `KeyLinks.collectDeclaredLinks` visited all columns for each column, under the lock of the compiled graph.
- **Fix:** It visits them once for each table.
- **Test:** `WideLayoutTest`, which did not end in 30 s before.
- **Script:** None.
- **Cost:** None.
