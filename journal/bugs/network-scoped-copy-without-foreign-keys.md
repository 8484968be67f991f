# A network-scoped copy between layouts without foreign keys crossed archives

- **Found by:** a model testing [an earlier fix](network-scoped-copy-drops-link.md).
- **How it showed:** `unit.code` was `peer_scoped`, and neither layout declared that `writer.code` references it. The source joined the two within a path, but the copy gave 5 pairs for 3 in a `complete` answer.
- **Cause:** Under network scope only declared links were passed on.
- **Fix:** A column without a link that has the name and type of a `peer_scoped` key is linked too. Its copy then meets the key's copy exactly where the two join at the source.
- **A column with another name:** [Origins](key-from-trim-after-network-scope.md) keep its archives apart. The case `key_undeclared_renamed_under_network_scope` failed on processes before that fix, and passes now.
- **Left:** Two letters of one archive with one shelfmark, if only the previous mapping links such a column. Linking every column of the key's type was built. It gave the right rows there, but adds a join for each column:
  a plain copy of two tables with 4, 8 or 12 text columns became `partial`, and the last two lost 10 of 20 rows. `CaseFilesTest.networkScopedCopyKeepsAnUndeclaredLinkWithinOneArchive` is expected to fail. Declare the column under `references`.
- **Test:** The case `key_undeclared_under_network_scope`.
- **Script:** That case on processes failed before and passes now.
- **Cost:** One more join in each rule that copies such a column. Not timed.
