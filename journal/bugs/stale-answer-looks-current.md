# The command line did not mark a stale answer

- **Found by:** a model testing `max_staleness_ms`, before its release.
- **How it showed:** Without a majority of the voters, `query` and `export` printed the usual status, and an export's citation lacked `confirmed_at`.
- **Cause:** Only the console read that field.
- **Fix:** The status has a note with the time, and the citation has the field.
- **Test:** `RoleOutageTest.staleAnswerOmitsTheRowsThatWereWithdrawnAfterItsVersion`.
- **Cost:** None.
