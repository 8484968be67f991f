# A table that differs only in case replaced a listed one

- **Found by:** a model testing the connectors, as a lead; a model testing queries reproduced it.
- **How it showed:** `Person` was published in place of `person`, with all its columns.
- **Cause:** Names in `peer.yaml` ignore case, and the accepted layout does not.
- **Fix:** Such a table is withheld until it is accepted.
- **Test:** `ServerViewTest.newTableThatDiffersInCaseReplacesNoListedOne`.
- **Script:** `queries/table_name_case_publishes_unaccepted_column.py` exits with 0, with and without `--control`.
- **Cost:** A change of a table's case needs `peer accept-layout`.
