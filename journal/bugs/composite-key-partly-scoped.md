# A composite key crossed letters if only its fonds was `peer_scoped`

- **Found by:** a model testing [the fix of composite keys](composite-natural-key.md).
- **How it showed:** With `peer_scoped: [unit.fonds]` and the key `(fonds, num)`, two letters with one shelfmark gave 6 pairs for 4 in a `complete` answer. They were right before that fix.
- **Cause:** The fonds grouped by value, and a query does not compare the hidden key of the unscoped number.
- **Fix:** A scoped column keeps its clause unless the column that stands for the row is scoped too.
- **Left:** In that layout, a join on the fonds alone again finds only the letter itself. Scoping the number too gives both answers. `CaseFilesTest.lettersShareTheOnlyScopedColumnOfACompositeKey` is expected to fail.
- **Test:** The case `key_composite_partly_scoped` failed before.
- **Script:** `probe_composite.py`.
- **Cost:** Not timed.
