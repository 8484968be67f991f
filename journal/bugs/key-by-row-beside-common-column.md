# `SET KEYS BY ROW` was ignored if two rules wrote one column of the key's row

- **Found by:** a model testing [an earlier fix](key-between-joined-rows.md).
- **How it showed:** Two rules made `MAKE_KEY('l', l.box)`, and wrote a sender and an addressee from joined tables, each beside the letter's language. A `complete` answer had 630 pairs for 610 letters, and the save gave no warning.
- **Cause:** Any common column ruled out a split, even one of the key's own row.
- **Fix:** Only the columns of joined rows must differ, if each rule of the key writes its own table. Without that condition, keys of institutions in two generated mappings got clause 2.
- **Changed answers:** Saved mappings with `SET KEYS BY ROW` and such a key keep those rows apart. The clauses and compiled rules of 2,422 generated and example mappings are unchanged.
- **Left:** Two rules that write the same column of one joined table, under different filters such as a role. Keys of institutions in generated mappings also have a joined column in common, and must group by value, so a wider rule was
  [rejected before](joined-key-groups-by-value.md). [A later fix](key-by-row-between-roles.md) compares the filters.
- **Test:** The case `key_by_row_beside_common_column`.
- **Script:** `explore_joined_variants.py` on processes gave 20 crossed pairs for this form before, and gives none now.
- **Cost:** Not timed.
