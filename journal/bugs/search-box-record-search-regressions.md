# The search of records found hidden rows, and failed during an upgrade

- **Found by.** A model testing the [search of whole records](search-box-tests-rows.md).
- **Symptom.** With `where: unit_agent.role <> 'donor' AND unit_place.visibility = 'open'`, a donor's name found the record. Beside a coordinator of 6a31a825, every query of an upgraded member's box was `invalid_sql`.
- **Cause.** A search of records obeys only the `ON` of each searched table, and the box put `where` into the last one. It also wrote the third argument of `SEARCH` whatever the coordinators' release.
- **Fix.** In both cases the box searches joined rows, as 6a31a825 does.
- **Test.** `SearchBoxTest.searchesRecordsOnlyIfThatFindsNoHiddenRow` and `SearchBoxRequestsTest`.
- **Script.** `search_box_finds_hidden_rows.py` and `search_box_fails_beside_released_coordinator.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** In these cases `forster huber` misses a letter between the two, and `-huber` removes only her row.
