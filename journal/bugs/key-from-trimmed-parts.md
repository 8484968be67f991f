# A key from `TRIM` of `PARSE_TEXT` crossed two letters with one shelfmark

- **Found by:** a model testing the core.
- **How it showed:** A mapping split a natural key into a composite one with `TRIM(PARSE_TEXT('{}/{}', code, n))`. Two letters in A/7 gave 4 pairs for 2 in a `complete` answer.
- **Cause:** The search for a normalized link did not descend through `PARSE_TEXT` or arithmetic, and accepted only one column.
- **Fix:** The last part stands for the whole text if the other parts go to the same `MAKE_KEY` or composite primary key. Its join to the source rows compares all parts.
  The other parts, and a part alone, still group by value, so two letters share their fonds.
- **Checked:** On 90 random chains that split, concatenate and normalize a key, 269 of 360 answers had crossed rows before and none has now. The planner and the reference evaluator agreed on each `complete` answer.
- **Left:** If one mapping splits the key without normalizing it and a later one trims a part, two spellings do not meet. The other part has the hidden key of the whole text, and no later rule can tell that from two letters with one shelfmark by that column alone.
  That loss is older than this fix. `CaseFilesTest.keyTrimmedAfterASplitUnitesSpellings` is expected to fail. Normalize in the mapping that splits.
- **Test:** The cases `key_from_trimmed_parts` and `key_from_different_spellings`.
- **Script:** `key_from_trim_with_template_crosses_letters.py` on processes failed before, and passes now.
- **Cost:** One more join in each such rule. On 20,000 letters, a search took 0.34 s in place of 0.07 s, and a sorted page 1.2 s in place of 0.22 s, in one run on a busy machine.
  Five of the 360 answers are now `partial`. Each is behind [two or more normalizing mappings](chain-of-keys-from-trim.md), one of them network-scoped.
