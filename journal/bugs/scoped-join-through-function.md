# A join on a `peer_scoped` key through `CAST` crossed archives

- **Found by:** a model testing the queries.
- **How it showed:** With `ON CAST(n.num AS INTEGER) = l.num`, letter 7 of one archive got the note of another, in a `complete` answer. A network-scoped mapping passed such rows on.
- **Cause:** `BodyCompiler` added hidden keys only to an equality of two bare columns. Those keys stand for a column's own value, so they cannot scope a function of it.
- **Fix:** In a layout with a `peer_scoped` key, each table has a hidden local column with a constant. A join on a function of such a key also equates these columns, so the planner keeps both tables
  in one root goal. The reference evaluator numbers the paths in that column when it unites them. [A later fix](join-through-function-crosses-rows.md) covers some joins within a path.
- **Test:** The case `peer_scoped_join_through_function`.
- **Script:** `peer_scoped_join_through_cast_crosses_archives.py`, with and without `--network-scope`.
- **Cost:** Not timed.
