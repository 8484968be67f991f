# An edited view stayed published after the loss of `publish.state`

**Found by.** A model retesting the snapshot fixes.

**Symptom.** A filter was added to a view of a member that had lost `publish.state`. The filtered row stayed readable, with the
refresh suspended.

**Cause.** Only that file recorded the views of the export.

**Fix.** The manifest has a hash of each view too.

**Test.** `PublishClusterTest.editedViewsAreWithdrawnAfterTheLossOfThePublishLog` failed before.
`lost_publish_state_keeps_edited_view.py` exited with 1 before the fix and with 0 after it, also with
`--control`.

**Cost.** Four bytes a table in each manifest. A voter of 170d5c1c drops them, and then only `publish.state` has the views.
