# A key argument from two tables crossed letters

- **Found by:** a model testing the fixes of keys; [an earlier fix](mixed-key-under-network-scope.md) left it open.
- **How it showed:** One use of a label read `FORMAT_TEXT('{}/{}', u.code, w.code)`, and another an unlinked column. Two letters in Box 7 each got both writers.
- **Cause:** `KeyVariants` grouped such a key by value, since the unlinked use had no join condition for either table alone. It also counted a column once per argument, so
  `FORMAT_TEXT('{}/{}', code, code)` seemed to have other links than the use above.
- **Fix:** The unlinked use parses its value by the template, and joins each table on its placeholder. Inside another function the template is not split, and the last table is joined on the whole argument.
  A column counts each time that it occurs.
- **Test:** The cases `key_mixed_with_argument_from_two_tables`, `key_mixed_template_network_scope` and `key_mixed_with_nested_template`.
- **Script:** The saves and queries of those cases on processes.
- **Cost:** An unlinked use has one more optional table for each table of the argument. For a template inside another function it can read their product. Not timed.
