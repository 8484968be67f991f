# One mapping made the queries of unrelated peers fail with 413

- **Found by:** a model testing resource limits and process lifecycles.
- **Symptom:** A network-scoped rule with 256 alternatives joined a column that became `peer_scoped`. Every query in the network then got 413, also after restarts.
- **Cause:** The parser counted the alternatives before the key compiler added an `OR` to that join. The planner then threw while it compiled the whole graph.
- **Fix:** The parser counts the compiled join, so a save is refused and a layout change breaks only that rule. A mapping that fails in the planner for any other reason counts as broken.
- **Test:** `DisjunctsTest`, `PlannerTest.mappingThatFailsToCompileBreaksOnlyItself`.
- **Script:** `lifecycle/saved_mapping_fails_all_queries.py` passes, also with `--control`.
- **Cost:** None.
