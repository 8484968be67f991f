# A network-scoped conversion of an undeclared link crossed letters

- **Found by:** a model's random test of keys on processes.
- **How it showed:** One mapping linked `writer.code` to the `peer_scoped` key `unit.code`, without a foreign key. The next was network-scoped, and wrote `'W ' || code` or `PARSE_TEXT` of both.
  Two letters in one box gave 4 pairs for 2 in a `complete` answer. A bare copy was right, and so was the same mapping without network scope.
- **Cause:** The unlinked column gets its hidden key by a join to the key's table. Through a function, that join compared only the paths.
- **Fix:** If both sides apply the same function to text columns, rows with equal values meet only as in a join of the bare columns.
- **Test:** The case `key_undeclared_converted_under_network_scope`.
- **Script:** That case, and seed 1 of `key_fuzz.py`, failed on processes before and pass now.
- **Cost:** One more condition in that join. Not timed.
