# Two letters with one shelfmark shared their parties under a composite key

- **Found by:** a model testing [the fixes of composite keys](composite-key-with-fonds-table.md).
- **How it showed:** Rules wrote a letter's sender and addressee to a table with the `peer_scoped` key `(code, name)`, and no other column of the letter beside its code. A join on the code gave 4 parties for 2 in a `complete` answer. 0.2.0 gave 2.
- **Cause:** The code grouped by value like a fonds, although it alone linked the two rows that one letter yields.
- **Fix:** A column keeps its clause, as in 0.2.0, if the rules fill the key's last column from several expressions.
- **Test:** The case `key_composite_two_rows_of_one_source_row` failed before.
- **Script:** `probe_child.py`.
- **Cost:** Under such rules, a join on a fonds alone finds only the rows of one source row, as in 0.2.0. Not timed.
