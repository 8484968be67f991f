# A natural key with two types crossed and lost rows

- **Found by:** a model testing the fixes of keys; [an earlier fix](join-through-trim-crosses-rows.md) left it open.
- **How it showed:** `unit.code` was an integer and `writer.code` text. `ON CAST(w.code AS INTEGER) = u.code` gave two letters in box 7 both writers. A next mapping that made one key from both
  columns joined 1 row of 4, and none under network scope. All answers were `complete`.
- **Cause:** `shelfmark` and `CAST(shelfmark AS TEXT)` counted as two expressions, so the key grouped by value, and the hidden keys of 7 and `'7'` differed. A join through the cast compared none.
- **Fix:** A cast keeps the canonical text or gives NULL. So where the columns of a natural key differ in type, each use makes its key from that text, and a join through casts compares hidden keys.
  The hidden keys of stored rows are their values, so joins and further keys also try the texts of those.
- **Changed answers:** Such a key now gets the clause, and the refusals, that it would get with one type.
- **Test:** The cases `key_join_through_cast`, which `joinThroughACastBetweenTypesKeepsRowsApart` ran, and `key_cast_relayed`.
- **Script:** The saves and queries of those cases on processes failed before and pass now.
- **Cost:** Such a join or key has two alternatives in the plan. Not timed.
