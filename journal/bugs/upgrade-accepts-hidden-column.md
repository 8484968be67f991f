# The upgrade published a column that 0.2.0 listed as unaccepted

**Found by.** A model testing the operator's tools.

**Symptom.** A published column was dropped, `accepted-layout.json` was lost under 0.2.0, and a private column of the same name was added.
The first start of this release published it.

**Cause.** [Each start](stale-accepted-layout.md) added the names of all saved layouts, of which 0.2.0 had kept only the last.

**Fix.** If the file has all names of the last saved layout, earlier layouts accept nothing. They only limit the columns of a table that
would otherwise be accepted whole. A missing or older file is completed as before.

**Test.** `LayoutSourceTest.earlierLayoutAcceptsNoNameThatACurrentRecordLacks` failed before. So did `upgrade_publishes_unaccepted_column.py`.
`earlierLayoutRestrictsAListedTableThatACurrentRecordLacks` guards the exception.

**Cost.** After a restore, a name that was accepted since the backup and is missing from the last saved layout can be unaccepted when it returns.
