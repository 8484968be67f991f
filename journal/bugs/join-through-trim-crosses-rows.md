# A join through `TRIM` or `UPPER` crossed two letters with one shelfmark

- **Found by:** a model testing the fixes of keys; [the first fix](join-through-function-crosses-rows.md) left it open.
- **How it showed:** `ON TRIM(w.code) = u.code` gave two letters in Box 7 both writers, in a `complete` answer.
- **Cause:** The join compared no hidden keys. It also holds for unequal values, whose keys differ although the rows are meant to match.
- **Fix:** A join of two linked text columns through `TRIM`, `UPPER`, `LOWER` or `REPLACE` also requires "equal hidden keys or unequal values". Subqueries have no inequality of two columns, so
  `BodyCompiler` writes it as `REPLACE(a, b, '') || REPLACE(b, a, '') <> ''`, which needs no new message. A join on a part of the key, as by `SUBSTR`, is meant to pair different records and stays by value.
- **Left:** A key that is an integer in one column and text in the other. [A later fix](join-through-cast-crosses-rows.md) covers it.
- **Test:** The cases `key_join_through_one_way_function` and `key_join_matches_other_spellings`.
- **Script:** The saves and queries of those cases on processes.
- **Cost:** Each such join has two alternatives in the plan. Not timed.
