# A column stayed hidden after it was added to a view's select list

**Found by.** A model retesting the snapshot fixes.

**Symptom.** `SELECT title FROM letter WHERE year < 1900` was edited to select `year` too, which stayed unpublished. 170d5c1c
published it.

**Cause.** [An earlier fix](view-accepts-unnamed-column.md) accepted only names that the previous SQL lacked.

**Fix.** An edited view without a wildcard accepts all its columns. With one, a name that newly ends a list item is accepted too.

**Test.** `AcceptanceTest.publishesASelectedColumnThatTheViewUsedInItsFilter` failed before.
`selected_filter_column_stays_hidden.py` exited with 1 before the fix and with 0 after it, also with `--control`.

**Cost.** None.
