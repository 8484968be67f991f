# A publish of huge texts or deletions had no memory bound

**Found by.** Suspected by a model testing snapshots and mirrors, and by one that reviewed the journal.

**Symptom.** With 512 MB of heap, a publish ended the peer with `OutOfMemoryError` for a text of 4.2 million distinct words, and
for a row with two or six values of 30 MB. The set of deleted hashes of a refresh had no bound; no failure of that was reproduced.

**Cause.** `WordIndex` held all words of a row, and the size of a row was checked only after it had been copied several times.
`TableWriter` collected all deletions first.

**Fix.** Past a million characters of a row, a text is indexed as a candidate of every word search. A row with more characters
than a twelfth of the heap's bytes is refused before it is packed. Deletions run in passes of 40 million hashes.

**Test.** On a running peer, the distinct words and two values of 21 MB now publish, and the larger rows are refused while the
last snapshot answers. `PublishClusterTest.hugeTextsArePublishedOrRefusedWithoutACrash` does both with 128 MB, and was written
after the fix. `TableDifferTest.writerDeletesInPassesOfTheHashLimit` fails without the bound.
`SnapshotEvaluationTest.hugeTextIsFoundWithoutIndexingItsWords` checks the searches.

**Cost.** A word search reads each such text. A row whose values exceed the heap as the driver reads them can still end the peer.
