# A key between two joined rows grouped by value

- **Found by:** a model testing [an earlier fix](joined-key-groups-by-value.md).
- **How it showed:** Two rules made `MAKE_KEY('l', l.box)`, and wrote a sender and an addressee from joined tables. With `SET KEYS BY ROW`, a `complete` answer had 630 pairs for 610 letters.
  Without `SET KEYS`, one joined side was enough. The equal boxes lay beyond the sample, so the saves gave no warning.
- **Cause:** A split needed a column of the key's own row.
- **Fix:** Two rules that write other columns, and none in common, get clause 2 under `SET KEYS BY ROW`.
- **Changed answers:** Saved mappings with `SET KEYS BY ROW` and such a key keep those rows apart. The clauses and compiled rules of 3,622 generated and example mappings are unchanged.
- **Left:** Without `SET KEYS` such a key still groups by value. Refusing it as `ambiguous_key` was built and withdrawn: it also refused the attribute-value mapping of `RecursionCheckTest`,
  which keys a person by name on purpose, and [a later fix](ambiguous-key-of-joined-rows.md) exempts that form.
  Rules whose joined sides have a column in common keep clause 4, like the keys of institutions in generated mappings. Only the sample checks those.
- **Test:** The case `key_by_row_between_joined_rows`.
- **Script:** `explore_joined.py` on processes gave 20 crossed pairs before, and gives none now under `SET KEYS BY ROW`.
- **Cost:** Not timed.
