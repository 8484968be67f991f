# A chain of keys from `TRIM` reached the rewriting limit

- **Found by:** a model testing [the fix](key-from-trim-crosses-rows.md) that caused it.
- **How it showed:** Four mappings in a row each made a natural key from `TRIM` of one. A member with 25,000 letters was `rewriting_limit` after 7 s; before that fix the answer was `complete` in 0.1 s.
  The chase completes the answers of small members, unless a mapping is network-scoped. Then two such mappings can suffice for a `LEFT JOIN`.
- **Cause:** `KeyVariants.listMixedKeys` joins further source rows to each rule, and the next mapping multiplies those joins.
- **Fix:** `KeyLinks` records which of `TRIM`, `UPPER` and `LOWER` the last mapping applied to each linked column. Applying one again changes no value, so such a key compiles like a bare copy, without a join.
  Stored rows are in no such form, and get the rules for a path's first mapping.
- **Left:** Chains that change the spelling each time, use `REPLACE`, or have bare copies in between still multiply joins, as does each network-scoped mapping. Those joins can change the answer, or nothing records that they cannot.
  `CaseFilesTest.chainOfKeysInAlternatingCaseGivesACompleteAnswer` is expected to fail.
  Its joins cannot be dropped: `UPPER` unites `ß` and `ss`, which `LOWER` leaves apart. With the planner's size and work limits 8 times as high it was `complete` after 7.8 s. That only moves the limit, so it was not kept.
- **Test:** The case `key_from_trim_chain`. The case `key_from_trim_of_trimmed_link` checks that no rows cross or get lost.
- **Script:** `trim_plans_do_not_finish.py chain` on processes is `complete` in 0.1 s. On random chains, 87 answers equalled those of the reference evaluator before this fix.
- **Cost:** Incoming mappings that normalize a key differently now count as different combinations of links, of which a member can inherit 32.
