# A join through a template or arithmetic crossed two letters with one shelfmark

- **Found by:** a model testing the core.
- **How it showed:** A query joined a `peer_scoped` key by `FORMAT_TEXT('{}/{}', fonds, num)` on both sides, or by the same `PARSE_TEXT` or `+ 1`. A `complete` answer had 4 pairs for 2.
- **Cause:** A join compared hidden keys only through `NULLIF`, `CAST` and templates with one placeholder.
- **Fix:** `ComparedColumns` reduces an equality through every injective function, and through `PARSE_TEXT` if the same condition equates all parts. Through `||` and nested spelling functions, the hidden keys are compared where all values are equal.
  A join on a part of a key, or through `* 0`, still goes by value.
- **Changed answers:** Such a join now equals the join on the bare columns. So it shares the loss of [a key that is trimmed after a split](key-from-trimmed-parts.md), which cost one pair in 360 random answers.
- **Test:** The cases `key_join_through_template_or_arithmetic` and `key_from_trimmed_parts`.
- **Script:** `query_join_through_reversible_function_crosses_letters.py` on processes failed before, and passes now.
- **Cost:** Not timed.
