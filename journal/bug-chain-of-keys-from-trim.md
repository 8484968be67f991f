# A chain of keys from `TRIM` reaches the rewriting limit (open)

- **Found by:** a model testing [the fix](bug-key-from-trim-crosses-rows.md) that caused it.
- **How it showed:** Four mappings in a row each made a natural key from `TRIM` of one. A member with 25,000 letters was `rewriting_limit` after 7 s; before that fix the answer was `complete` in 0.1 s.
  The chase completes the answers of small members, unless a mapping is network-scoped. Then two such mappings can suffice for a `LEFT JOIN`.
- **Cause:** `KeyVariants.listMixedKeys` joins further source rows to each rule, and the next mapping multiplies those joins.
- **Not fixed:** Undoing the fix would cross rows again in `complete` answers, which is worse than `partial`. The joins are needless where the hidden key depends on the value alone,
  but `KeyLinks` does not record that. Adding it would use up more of the 32 combinations of links; that was reasoned, not built.
- **Test:** `CaseFilesTest.chainOfKeysFromTrimGivesACompleteAnswer` is expected to fail.
- **Script:** `trim_plans_do_not_finish.py chain` on processes. It passes without `TRIM`.
