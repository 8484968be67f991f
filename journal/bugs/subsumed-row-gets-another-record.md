# A table copy lacked a row whose record had changed

- **Found by:** a model reading `CopyUpdate` for the [final check](../final-check.md). No recorded run showed it, since the checker's network has no `records` entry.
- **How it showed:** Two notes of one letter differed only in a NULL cell. A commit moved the page of the first to another letter. The copy then lacked that note, while the member's own result had it.
- **Cause:** The scan had omitted the first note as subsumed. Its hashes matched no copied row, so the copy counted as unchanged. Only `0b5837c5` and the commits up to this fix have the bug.
- **Fix:** A table whose record column is copied is scanned again if a copied row may subsume a changed one.
- **Test:** `LiveCommitTest.subsumedRowAppearsOnceItsRecordChanges`.
- **Cost:** A scan after some commits that affect rows with NULL cells. Not measured.
