# After a refresh, a word search missed rows or counted others

- **Found by.** A model testing large snapshots.
- **Symptom.** After a typo was corrected in 25,000 of 1.5 million titles, `MATCH(title, 'brecht weigel')` gave 1 row of 30. After the deletion of one row, a count was 11,234 instead of 2,000. A withdrawn word stayed in the file.
- **Cause.** FTS5's `secure-delete` edits leaves in place, and never the doclist index of a frequent term. Once the term's last leaf has no row id, a seek runs on into the next term. Once the term is gone, the previous one inherits its index.
  Plain FTS5 queries on the refreshed file show it. SQLite's own history has fixes for both, of 2026-10-20 and 2026-11-28, but 3.54.1 is the newest release of the JDBC driver that was available.
- **Fix.** Both faults need an emptied last leaf. A refresh now collects its postings, and `DoclistIndexes` tests whether the deletions could empty one. If so, they are written as delete markers, and all segments are merged, which
  erases them too. Insertions follow the deletions, so no unseen index arises in between.
- **Stored damage.** A file below revision 3 from which FTS5 has ever deleted is read without its word index. `WordIndexRebuilder` replaces it in the background, at owners and mirrors.
- **Rejected.** Without doclist indexes, each deletion reads its term's whole list. A check after the deletions comes too late, since a wrong seek has then edited another term. A full load instead of the merge moves the changed rows to
  the end of the table, which makes the next refresh more likely to need one too.
- **Test.** `WordIndexRefreshTest` compares random refreshes with a map of the titles, and runs FTS5's integrity check. All three seeds fail without the fix, and its second test fails without the check of earlier files.
- **Script.** `word_search_misses_rows_after_batch_edit.py`, `word_edit_removes_other_word_from_index.py`, `word_count_includes_unmatched_rows.py` (also with `WITHDRAWN_COUNT=1`) and `withdrawn_word_stays_after_batch_edit.py` exit with 0.
- **Cost.** The member's CPU seconds at a million rows, in three runs on a busy machine: a refresh of 1,000 scattered titles took 2.2 to 3.4 before and 2.1 to 3.4 after. One of the last 5,000 titles took 4.1 to 4.5 before and 2.5 to 3.1 after.
  A merge rewrites one table's word index. After the upgrade, searches scan until the rebuild ends, which costs as much as a first publish and needs twice the snapshot's size on disk.
