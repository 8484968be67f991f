# A joined table took the record of a rule's letters

- **Found by.** A model testing [the fix for the order of joins](record-of-first-table.md).
- **Symptom.** Rules that start from the letters counted 1 or 3 for 2 letters, and `RECORD_ID` named a box, an identifier or a department. The release named the letters.
- **Cause.** `RecordEntries` followed a shared foreign key to a box, missed a reference to a unique column, and took any table with a key column or with the target's name.
- **Fix.** A shared key beside values of its own row is not followed, nor is a key that is joined to another written row. A table that gives the target fewer values than another is not chosen by its name or by a shared column. Such rules keep their first table, as in the release.
- **Not covered.** If both tables give equally many values, the key or name still decides. `letter JOIN identifier` then has the shape of `fonds JOIN letter` (`identifierWithAsManyValuesDoesNotTakeTheRecordOfItsLetter`, expected to fail).
- **Test.** `KeyLimitsTest.joinedTableDoesNotTakeTheRecordOfTheLetters`.
- **Script.** `joined_table_takes_record.py`.
- **Cost.** The count of those rules depends on their first table again.
