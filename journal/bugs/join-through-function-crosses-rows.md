# A join through a function crossed two letters with one shelfmark

- **Found by:** a model testing [the fix for scoped joins](scoped-join-through-function.md).
- **How it showed:** `ON NULLIF(w.code, '') = u.code` gave two letters in Box 7 both writers. Behind a network-scoped mapping, whose output is one path, it crossed archives too.
- **Cause:** Only a join of two bare columns compared hidden keys.
- **Fix:** So does a join that holds only for equal values of two linked columns: through `NULLIF`, a `CAST` of text to text, or the same cast or template of one placeholder on both sides.
- **Left:** Joins that also hold for unequal values. [A later fix](join-through-trim-crosses-rows.md) covers `TRIM` and `UPPER`.
- **Test:** The case `key_join_through_injective_function`.
- **Script:** The saves and queries of that case on processes.
- **Cost:** Not timed.
