# Nested templates gave text that was not in NFC

- **Found by:** a model testing [the fix for templates](template-results-not-nfc.md).
- **How it showed:** A mapping put U+0308 before a text, and a query put `u` before that. The cell was not composed, and a search for `über` was `complete` without rows. 52 of 3,000 random nested templates, many with such literals, differed from Python's normalization.
- **Cause:** The planner merged the literals of nested templates without normalizing them.
- **Fix:** It does not simplify a template if that or an inner one has a literal that starts with a combining mark. A cycle whose templates cancel only through such a literal can then be `partial`.
- **Test:** The case `function_nested_templates_compose`.
- **Script:** The same 3,000 templates on a process.
- **Cost:** Not timed.
