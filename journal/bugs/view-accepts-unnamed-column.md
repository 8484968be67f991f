# An edit of a view published unaccepted columns

**Found by.** A model testing the operator's tools.

**Symptom.** Replacing a view by its table published all the table's columns. Any edit of a view accepted a new column whose name
occurred in a string literal. On a full disk, an edit of a view's filter kept the peer from starting.

**Cause.** `AcceptanceFilter` treated a table that replaces a view as new, and searched the raw SQL for names. A failure to store
the new SQL ended the start.

**Fix.** A table that replaces a view keeps the accepted columns. A view accepts a name only if its SQL newly has it outside
literals and comments. A failed write that would accept no name is only logged.

**Test.** `AcceptanceTest.hidesANewColumnAfterAViewHasReplacedItsTable`, `literalsCommentsAndEarlierWordsOfAViewNameNoColumn` and
`LayoutSourceTest` failed before. `tools/removed_view_publishes_unaccepted_column.py` and
`tools/view_text_accepts_unnamed_column.py` and `tools/edited_view_stops_peer_on_full_disk.py` exited with 0 after the fix, with
and without `--control`.

**Cost.** The columns that a view omitted need `accept-layout` once its table replaces it.
