# A network-scoped key from a function of a `peer_scoped` key crossed archives

- **Found by:** a model testing the core.
- **How it showed:** Two archives had A/7, and a network-scoped mapping made `MAKE_KEY('letter', fonds || '/' || num)`. A `complete` answer had 4 pairs for 2. So it had with `UPPER` around a template, or `TRIM` of a part.
- **Cause:** Only a reversible function, or the spelling of one column, passed a hidden key on. Any other key was made from its value alone.
- **Fix:** A concatenation of a whole primary key passes its hidden keys on, and its spellings join source rows as [a key from `TRIM`](key-from-trim-crosses-rows.md) does.
  A key that every rule makes by another function of a `peer_scoped` key includes [the origin](key-from-trim-after-network-scope.md), like a join on that function.
  Joining source rows for a plain `||` too was built. Behind it, a split with `TRIM` timed out on 20,000 letters.
- **Changed answers:** Such keys no longer unite two archives, or two source keys that concatenate to one text. The compiled rules of the example, generated and earlier case mappings are unchanged.
- **Left:** One argument that concatenates columns of two joined rows groups by value within an archive. Joining its source rows would need a product of both tables; that was reasoned, not built.
  `CaseFilesTest.keyConcatenatedFromJoinedRowsCrossesNoRows` is expected to fail. Pass the columns separately, or use `FORMAT_TEXT`.
- **Test:** The cases `key_from_function_under_network_scope` and `key_concatenated_with_other_column`.
- **Script:** `network_scoped_key_from_concatenation_crosses_archives.py` on processes failed before, and passes now.
- **Cost:** Behind `||`, a sorted page of 20,000 letters took 0.29 s in place of 0.18 s, in one run on a busy machine.
