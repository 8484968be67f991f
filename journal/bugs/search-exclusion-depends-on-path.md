# `-word` depended on the path, on the other conditions and on who replied

- **Found by.** A model testing the query engine, and one testing mappings.
- **Symptom.** An excluded letter returned through a flat layout, or with `AND year = 1793`. A sender was dropped for the addressee's forename. A partial answer had a row that the full one excludes.
- **Cause.** Only the query's own candidates could exclude a row, and only if all their records were equal and their searched cells included the row's. Other cells were ignored.
- **Fix.** A second round fetches *witnesses*: the rows with an excluded word that share a record with a candidate, without the query's filters and other tables (`SearchScopes`, `WitnessSearch`). A witness excludes a row with which no cell conflicts. A row is withheld if an unreached member is in a witness plan that could hold its record. The reference evaluator has the same rule.
- **Rejected.** Comparing all shared cells in every table. A sender and an addressee of one flat letter differ from two converted copies of one row in nothing that the coordinator sees, so a path that converts a date and loses the note would bring the row back. The layout now decides: only a table of parts compares its other cells. A table of persons with its own surrogate key therefore still loses the sender in that case.
- **Test.** `SearchExclusionTest`, with a property test against sets of words.
- **Script.** `search_exclusion_returns_by_other_path.py`, `search_exclusion_undone_by_further_condition.py`, `search_exclusion_drops_other_row_of_record.py` and `k64_partial_search_has_excluded_row.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** A search in several columns with an exclusion plans more goals, and takes a second round if a candidate has a NULL searched cell. While a member that supplies a joined, searched table to others is down, such a search can return no row.
