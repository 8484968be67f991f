# An SQLite view published a new column under an accepted name

- **Found by:** a model testing the catalog fixes.
- **How it showed:** `SELECT * FROM letter JOIN person USING (person_id)` published `person.note`. After `ALTER TABLE letter ADD note`, other members read the new column, and `status` listed `v.note:1` as unaccepted. 0.2.0 does the same.
- **Cause:** Acceptance is by name, and SQLite gives a repeated name to its first column.
- **Fix:** **Still open**, and not tried. Hiding `note` while `note:1` is unaccepted would stop it, but would also withdraw a column whenever a later table of the join repeats its name. The accepted layout does not record where a column comes from.
- **Test:** `AcceptanceTest.newColumnDoesNotTakeTheAcceptedNameOfALaterColumn` is expected to fail.
- **Script:** `new_column_takes_accepted_name.py`.
