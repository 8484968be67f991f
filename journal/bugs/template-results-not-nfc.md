# A template joined to a combining mark gave text that no search found

- **Found by:** the model that fixed [the other functions](function-results-not-nfc.md).
- **How it showed:** `'u' || x` showed `über` for a stored text that starts with U+0308, and a search for `über` was `complete` without rows.
- **Cause:** The result was not in NFC. Searches invert a template by its literals, which a composed result no longer has.
- **Fix:** A template with one placeholder normalizes its result. One with several gives NULL if NFC changes the text, which then does not parse back. `TemplateComposition` tells when a searched text can be a composed
  result, and only that search scans. Where the planner cancels a prefix that ends in a letter, it keeps a guard that the two did not compose.
- **Test:** `OneWayFunctionsTest.textJoinedToALeadingCombiningMarkIsInNfc` and the case `function_template_composes`. In 250 random chains of up to three templates with one placeholder, rows, `=` and `LIKE` agreed with Python's normalization.
- **Not checked:** The planner's proofs that deeply nested templates are always NULL still assume that literals stay as they are. They could drop a cell that only a composed character lets match.
- **Script:** The case's search on processes.
- **Cost:** That guard is one more condition. A member on the previous release returns the old spelling until it is upgraded. Not timed.
