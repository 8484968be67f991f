# `-word` dropped a record for the words of another record of the same person

- **Found by.** A model testing the fix for [exclusions](search-exclusion-depends-on-path.md).
- **Symptom.** `SEARCH((sender.name, addressee.name), 'forster -huber')` missed Forster's letter without an addressee if he also wrote to Huber. `forster -reise` missed his untitled diary if a letter of his was titled `Reise`. Both answers were `complete`.
- **Cause.** One shared record made two joined rows copies. The record of the letter between two searched persons was not compared, and records from two tables of one member never conflicted.
- **Fix.** The key includes the records of the connecting tables (`SearchJoins`). Where no other table determines a table's row by its primary key, unequal records conflict, unless a flat layout has lent one that both rows share.
- **Test.** `SearchExclusionTest.recordIsNotExcludedForAnotherRecordOfTheSamePerson`.
- **Script.** `exclusion_drops_other_record.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** Such a search fetches one more record column for each connecting table. The time was not measured.
- **Open.** A copy with a rewritten cell and without the excluded word still returns (`exclusion_misses_rewritten_copy.py`, `copyWithARewrittenSearchedCellIsExcluded`, `copyOfAChildRowWithARewrittenRoleIsExcluded`). The coordinator receives the same keys for it as for the sender and the addressee of one flat letter, so a fix needs the rules that made each row.
