# A network-scoped copy between layouts without foreign keys crossed archives

- **Found by:** a model testing [an earlier fix](bug-network-scoped-copy-drops-link.md).
- **How it showed:** `unit.code` was `peer_scoped`, and neither layout declared that `writer.code` references it. The source joined the two within a path, but the copy gave 5 pairs for 3 in a `complete` answer.
- **Cause:** Under network scope only declared links were passed on.
- **Fix:** A column without a link that has the name and type of a `peer_scoped` key is linked too. Its copy then meets the key's copy exactly where the two join at the source.
- **Left:** A column with another name, if neither layout has a foreign key for it. Linking every column of the key's type would be right too, but adds a join for each column of each rule; that was reasoned, not built.
  `CaseFilesTest.networkScopedCopyKeepsAnUndeclaredLinkWithAnotherName` is expected to fail. Declare the column under `references`.
- **Test:** The case `key_undeclared_under_network_scope`.
- **Script:** That case on processes failed before and passes now.
- **Cost:** One more join in each rule that copies such a column. Not timed.
