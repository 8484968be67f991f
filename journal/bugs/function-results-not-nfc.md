# `UPPER` returned text that no search found

- **Found by:** a model testing the queries.
- **How it showed:** A search for the shown `UPPER('Παΐσιος')` was `complete` without rows.
- **Cause:** Parameters and stored texts are in NFC, but the results of functions were not.
- **Fix:** `UPPER`, `LOWER`, `REPLACE` and the concatenation of several columns normalize their results, in the reference evaluator too.
- **Test:** `OneWayFunctionsTest.resultsAreInNfc`.
- **Script:** `queries/upper_result_is_not_nfc.py`: exit status 0, with and without `--control`.
- **Cost:** A member on the previous release returns the old spelling until it is upgraded.
- **Templates** have [their own fix](template-results-not-nfc.md).
