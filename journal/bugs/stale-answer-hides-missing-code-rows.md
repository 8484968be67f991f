# Missing code rows cost other members' rows, without the true reason

- **Found by.** A model testing the history of queries.
- **Symptom.** Without a majority, a join with the asker's own code table lost the rows of members that were `covered` or `excluded`. Members behind another's code table were `layout_changed`, with a warning of a withdrawal that never was.
- **Cause.** An unconfirmed member counted as departed, and only mappings were marked for its emptied code tables. By the code, its retained layouts kept their code rows.
- **Fix.** `WithdrawnCodeRows.removeUnconfirmed` empties those too, and the members behind are `unreachable`, with a warning that names the cause. A query that reads such a table of its asker gets 503.
  One that names an earlier `version`, and joins a table from which its asker has since withdrawn rows, gets 412.
- **Rejected.** A partial answer would list every member, and need another graph for each asker.
- **Test.** `RandomWithdrawalTest`.
- **Scripts.** `stale_answer_drops_rows_behind_code_table.py` and `stale_answer_loses_members_behind_code_table.py`.
- **Cost.** Those two refusals.
