# A restored or lost `accepted-layout.json` changed what was published

**Found by.** A model testing operations. The history checker found the case of a lost disk.

**Symptom.** After a restore, a table that had been listed since the backup was published with a column that nobody had accepted,
and a column that had been accepted since was withdrawn. After the loss of the disk, a column that the last saved layout lacked
because of a rename counted as new.

**Cause.** The peer trusted the file if it existed, and otherwise read only its last saved layout.

**Fix.** Each start adds the columns of the member's layouts that the registry retains, up to the newest 1 MiB of them. What the
catalog accepts before that is provisional. Until then `accept-layout` gets 503, and so does `/v1/layout/status` without the file,
where it had shown unaccepted tables. The history recorder no longer runs `accept-layout` after it erases a disk.

**Test.** `LayoutRoutesTest.restoredOrLostFileChangesNothingThatIsAccepted` and `showsNoTableUntilTheSavedLayoutIsRead` failed
before. `operations/restore_publishes_unaccepted_column.py` and `operations/restore_undoes_accepted_layout.py` and
`tools/layout_status_shows_unaccepted_table.py` exited with 0 after the fix, with and without `--control`.

**Cost.** One more read of the registry at each start. An acceptance that no saved layout has yet, as at a snapshot member before
its publish, is still lost with the file; the column is then hidden.
