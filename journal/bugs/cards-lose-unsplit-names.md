# The card index of the letters example lost names of one part

- **Found by:** a model testing the examples.
- **How it showed:** `Voltaire` on a card was NULL at every other member, and `Novalis` from `portal` was NULL at `cards`.
- **Cause:** Both mappings had only the template `{}, {}`.
- **Fix:** A card has the column `unsplit_name` for a name that does not match it in exactly one way. `agents` and `fonds` still lose such names, as the example's README says.
- **Test:** `LettersMappingsTest`. Its `lettersWithoutASenderArrive` is the missing test of commit 71d08d91, and fails at four of seven members on the mappings before it.
- **Script:** None.
- **Cost:** One more rule and one more join in the example.
