# The reference evaluator lost a join on a row key

- **Found by:** `RandomNetworkTest`, seed 91603841.
- **How it showed:** `peerquery reference` missed a row where an `ONLY` rule and another rule of a network-scoped mapping made a key from one stored row. The peers answered correctly.
- **Cause:** [The fix for scoped joins](scoped-join-through-function.md) numbered the paths in a hidden column of their union. `MAKE_KEY('l', u.*)` included that number, which the row of an `ONLY` rule lacks.
- **Fix:** A whole row leaves the number out.
- **Test:** The case `peer_scoped_row_key_in_only_rule`.
- **Script:** That case with `peerquery reference`.
- **Cost:** Not timed.
