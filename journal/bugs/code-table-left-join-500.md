# LEFT JOINs from a code table got 500 under network scope

- **Found by:** a model testing answers.
- **How it showed:** `NoSuchElementException` in `GoalSplitter.findGroupComponent`.
- **Cause:** Once code rows replace them, neither the required part nor an alternative has an atom.
- **Fix:** Such a group has no component, and becomes a union.
- **Test:** `RandomPageTest`, fourth form.
- **Script:** `answers/code_table_left_join_fails_with_network_scope.py` exits with 0, with and without `--control`.
- **Cost:** None.
