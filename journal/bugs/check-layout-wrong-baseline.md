# `peer check-layout` reversed its verdict once a rule had changed its meaning

- **Found by:** a model testing the fixes of keys and layouts.
- **How it showed:** After a table was reordered under `SELECT *`, the command reported the restored layout as breaking the rule, and the reordered one as breaking nothing.
- **Cause:** It compared with the saved layouts, whereas the registry compares with those under which the mapping was last intact.
- **Fix:** It reads those from the registry's history.
- **Test:** `LayoutRoutesTest.checksALayoutAgainstTheSavedMeaningOfABrokenRule`.
- **Script:** `check_layout_uses_wrong_baseline.py` exited with 1, and now exits with 0, also with `--control`.
- **Cost:** One more registry read for each mapping. No protocol changes.
