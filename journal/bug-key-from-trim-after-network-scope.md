# A key from `TRIM` behind a network-scoped copy crosses archives (open)

- **Found by:** a model testing the fixes of keys.
- **How it showed:** One archive's writer referred to `'Box 7 '`, and another archive had a letter in `'Box 7'`. A network-scoped mapping copied both, and the next made its key from `TRIM`.
  A `complete` answer paired them although the key was `peer_scoped`: 3 pairs for 2. It is right without the network scope, or with one spelling.
- **Cause:** Different spellings meet by value within a path, and a network-scoped mapping makes one path of all.
- **Not fixed:** Its rows do not record their first path. A hidden column for that would change every network-scoped rule, and a rule that joins two archives has no single value for it. That was reasoned, not built.
  Requiring equal hidden keys would lose the pairs that `TRIM` is there to make. Normalize the key in or before the network-scoped mapping.
- **Test:** `CaseFilesTest.keyFromTrimKeepsArchivesApartAfterNetworkScope` is expected to fail.
- **Script:** That case on processes.
