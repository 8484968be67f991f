# A snapshot kept serving a table that was removed from `peer.yaml`

**Found by.** A model that reviewed the journal, the manual and the code.

**Symptom.** With `refresh: manual`, a failing publish or a suspended refresh, the table stayed readable after the restart.

**Cause.** Only an export from the database changed the snapshot.

**Fix.** Unless a publish succeeds first, the peer commits a copy of its snapshot without the removed tables, the edited views,
and the tables that take a key from them. That reads no database, so it publishes no new row, and a suspended refresh stays
suspended. If the copy cannot be written, the manifest names it all the same, and the member is unreached until its next publish.
The peer is not ready until the first attempt has ended. Later fixes cover [a lost `publish.state`](edited-view-after-lost-publish-log.md)
and [an owner without its file](mirror-serves-removed-table.md).

**Test.** `PublishClusterTest.removedTablesAndEditedViewsAreWithdrawnWithoutAPublish` fails with the withdrawal disabled. There
was no script.

**Cost.** Such a start builds the file once more. An edited view is unavailable until a publish succeeds. `publish.state` has the
hashes of the views.
