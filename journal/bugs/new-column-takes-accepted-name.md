# An SQLite view published a new column under an accepted name

- **Found by:** a model testing the catalog fixes.
- **How it showed:** `SELECT * FROM letter JOIN person USING (person_id)` published `person.note`. After `ALTER TABLE letter ADD note`, other members read the new column, and `status` listed `v.note:1` as unaccepted. 0.2.0 does the same.
- **Cause:** Acceptance is by name, and SQLite gives a repeated name to its first column.
- **Fix:** `AcceptanceFilter` withholds all columns of a repeated name while the view has more of them than were accepted. A repetition that the view does not output has [its own fix](view-name-binds-to-another-column.md).
- **Cost:** The old column is unavailable until `peer accept-layout`, also if the new one comes after it. Not timed.
- **Test:** `AcceptanceTest.newColumnDoesNotTakeTheAcceptedNameOfALaterColumn` and `keepsAcceptedRepeatedNamesUntilAnotherColumnRepeatsThem`.
- **Script:** `new_column_takes_accepted_name.py`.
