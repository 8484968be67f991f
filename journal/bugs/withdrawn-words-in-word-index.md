# A refreshed file kept words of withdrawn rows

**Found by.** A model testing snapshots and mirrors.

**Symptom.** After 4% of a table was deleted, one withdrawn identifier was still in the new file, at the owner and at the mirror.

**Cause.** FTS5's `secure-delete` does not rewrite the separator keys in `postingsN_idx`.

**Fix.** An update that erases a word merges the index into a new segment, which gets new keys. Files of 170d5c1c are rebuilt by
the next publish.

**Test.** `SnapshotStoreTest.wordIndexKeepsNoWithdrawnWordAsASeparatorKey` failed before.
`snapshots/withdrawn_words_stay_in_word_index.py` exited with 0 after the fix, with and without `--control`.

**Cost.** Such a refresh rewrites that table's postings, and the file can grow once by their size.
