# No two relayed rows shared the fonds of a composite key

- **Found by:** a model testing the core.
- **How it showed:** Under the key `(fonds, num)`, a join from a unit to its parent lost every relayed row in a `complete` answer. A join on the fonds alone found only the letter itself.
- **Cause:** A foreign key makes each of its columns a natural key, and each stood for the source row.
- **Fix:** `CompositeKeys` lets only the last column of the primary key stand for the row, skipping one that references itself. The others group by value, if every rule that writes them makes that column's key from the same row.
  This corrects the key clauses, as the rule that rows stay together allows. None of 7,947 example, generated and case mappings changes a clause.
- **Tests:** The cases `key_composite_parent`, `key_composite_parent_reversed` and `key_composite_lookup`.
- **Scripts:** `composite_foreign_key_to_parent_loses_rows.py` and `join_on_part_of_composite_key_loses_rows.py` now exit with 0.
- **Cost:** Not timed.
