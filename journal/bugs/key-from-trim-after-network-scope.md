# A key from `TRIM` behind a network-scoped copy crossed archives

- **Found by:** a model testing the fixes of keys.
- **How it showed:** One archive's writer referred to `'Box 7 '`, and another archive had a letter in `'Box 7'`. A network-scoped mapping copied both, and the next made its key from `TRIM`.
  A `complete` answer paired them although the key was `peer_scoped`: 3 pairs for 2. So did a query's join through `TRIM`, and a join on [a column with another name](network-scoped-copy-without-foreign-keys.md).
- **Cause:** Such joins go by value within a path, and a network-scoped mapping made one path of all.
- **Fix:** In a layout with a `peer_scoped` key, each shared column has a hidden origin: a key for the path on which its value reached a network-scoped mapping. Later mappings pass it on.
  A join on a `peer_scoped` key that does not go by the hidden keys also equates the origins. They are per column, because one rule can join two archives. Stored rows have a constant there, so subqueries read nothing new.
- **Changed answers:** Those joins no longer pair rows of two archives. On 120 random networks with cycles and `ONLY` rules, 161 of 720 answers had crossed rows before and none has now. The planner and the reference evaluator agreed on all.
- **Limit:** A mapping keeps no origins if it makes a `peer_scoped` key from other columns, or has a rule that reads only code tables. Such rows belong to no one archive. The mapping's other rows then join by value as before;
  `CaseFilesTest.ruleFromACodeTableKeepsArchivesApartUnderNetworkScope` is expected to fail.
- **Test:** The cases `key_from_trim_after_network_scope` and `key_origins_behind_network_scope`.
- **Script:** The first case on processes failed before, and both pass now. So does `key_fuzz.py` with network scope.
- **Cost:** Those 720 queries took 91 s in place of 85 s, in one run on a busy machine. Three network-scoped mappings in a row that each apply `TRIM` now give `rewriting_limit` for a `LEFT JOIN` that was `complete`.
