# No two relayed rows shared a fonds that has its own table

- **Found by:** a model testing [the fix of composite keys](composite-natural-key.md).
- **How it showed:** If `unit.fonds` referenced a table of fonds, a join on the fonds found only the letter itself.
- **Cause:** That fix skipped a key whose links hold two natural keys, or that one rule writes without the number.
- **Fix:** `CompositeKeys` takes the natural key that the rules fill, and ignores a rule that writes the fonds alone. No foreign key stands for the row.
- **Left:** A rule that writes a label beside the fonds has the form of a letter with its pages, where the key must stand for the row. It keeps its clause, and so does the last column of `(num, fonds)` without a foreign key.
- **Test:** The case `key_composite_fonds_table` failed before.
- **Script:** `probe_composite.py`.
- **Cost:** Not timed.
