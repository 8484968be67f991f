# An export did not warn of a commit at a joined live member

- **Found by:** a model reviewing `export`, before its release.
- **How it showed:** A join across peers read a live member in a different state for each page. The export was `complete`, without a warning.
- **Cause:** Only the cursor held a state id, so only the member that a page continued was compared.
- **Fix:** Each page lists the state of every live member that it has read, and the client compares them.
- **Test:** `ExportTest.warnsOfAJoinedLiveMemberThatCommitsBetweenPages`.
- **Cost:** One id for each live member that a page reads.
