# A wide or multibyte row still ended a publishing peer

**Found by.** A model retesting the snapshot fixes.

**Symptom.** With 512 MB of heap, a row of 24 texts of 25 MB, or of 40 million Chinese characters, caused `OutOfMemoryError`.

**Cause.** The limit counted characters, and was checked after all cells had been read.

**Fix.** The export counts UTF-8 bytes. Reading a whole row fails as soon as its characters exceed an eighth of the heap.

**Test.** `PublishClusterTest.hugeTextsArePublishedOrRefusedWithoutACrash` failed before. `wide_row_ends_peer.py`
and `multibyte_row_ends_peer.py` exited with 1 before the fix and with 0 after it, also with `--control`.

**Cost.** The limit is lower for multibyte text.
