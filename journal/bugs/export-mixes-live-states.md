# An export of a live member could miss or double a row

- **Found by.** A model reading the manual against the contract.
- **Symptom.** A live member committed between two pages. A changed row was missing or occurred in both forms, and the export was `complete` with a warning.
- **Cause.** Each page reads the member's current state, and the client only compared the state ids.
- **Fix.** The client reads such a member again, with the largest page size, since one page has one state. After three reads that each saw a commit, the member is unreached. It then supplies the rows that its last two reads share,
  so a busy member still gives its unchanged rows. If a dropped row came from a join, its other sources are unreached too.
- **Rejected.** Two equal reads are no proof of one state, since a row can change back. Keeping only the first page's rows gives one state, but loses most rows of a large member.
- **Test.** `ExportTest.aCommitBetweenPagesGivesOnlyTheNewRows` and two tests of members that keep committing fail without the fix. They replace the two tests of the warning.
- **Script.** There is none; the tests run real peers.
- **Cost.** A member that commits is read up to three times, and a join across peers is repeated whole. Its previous read stays in the spool. The export of a busy live member with more rows than one page now exits with 3.
