# A key from `TRIM` of a natural key crossed letters

- **Found by:** a model testing the fixes of keys.
- **How it showed:** With `MAKE_KEY('l', code)` for units and `MAKE_KEY('l', TRIM(code))` for writers, a `complete` answer had 7 rows for 5. With `TRIM` in both, only the sample check stopped the save.
- **Cause:** Only reversible functions passed a hidden key on. Adding it after `TRIM` too would part the spellings that the function is there to unite.
- **Fix:** Such a use takes the hidden key from a joined source row, which has its own hidden key or another spelling of its value. `KeyVariants` already joined unlinked uses in that way.
  The planner needs distinct labels in a choice, and a first alternative that is NULL only if all are. Its test for keys from different functions now reads choices too.
- **No bug:** Two letters in `Box 7` still meet if a third row spells it `Box 7 `. The mapping gives that row the key of both, and equality of keys is transitive.
  A self-join through `TRIM` keeps letters apart under clause 2. Under clause 3 it pairs the writers of one box, as clause 3 states for rows that refer to one lookup row.
- **Test:** The cases `key_from_trimmed_link`, `key_from_trimmed_link_in_ring` and `key_self_join_through_trim`.
- **Script:** The saves and queries of those cases on processes. The first two failed before, and all pass now. The last also passes with its two source members on 0.2.0. A coordinator on 0.2.0 gives that release's answers.
- **Cost:** One more join for each such use. On two members with 50,000 letters each, a sorted page took 1.0 to 1.5 s in place of 0.35 to 0.56 s, and warm searches 0.01 to 0.17 s in place of 0.02 to 0.09 s.
  Those are three runs of each query on a busy machine.
