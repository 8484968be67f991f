# Damage in the search indexes of a 0.2.0 snapshot hid rows

- **Found by:** the model that added the [page checksums](silent-snapshot-damage.md).
- **How it showed:** With one entry missing from the word index or its vocabulary, `LIKE '%abc%'` returned no row and no error. A Bloom filter without its bits was served to coordinators, which then skip the member.
- **Cause:** The one verification of such a file covered its rows and B-trees only, and the checksums then fixed the damage as correct.
- **Fix:** The verification compares the postings with the words of all rows, and tests each value against its filter. The summary is served only after that. If either fails, the verified rows are read without both, and the file gets no checksums, so that each start checks it again. It is not discarded, since a member with `refresh: manual` and no mirror would then have no rows.
- **Not covered:** The postings of a row with over a million characters.
- **Test:** `SnapshotStoreTest.damagedWordIndexOfRevision0HidesNoRow` and `summaryOfRevision0IsServedUnlessItIsDamaged` failed before. The damage was not reproduced on a running peer.
- **Cost:** With a file of 248 MB, the first answer came 13.8 s after the upgrade's start, against 9.7 s (`snapshots/time_verification.py`, one run each on a loaded machine).
