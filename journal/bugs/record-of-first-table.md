# The order of a rule's joins changed `COUNT` and `RECORD_ID`

- **Found by.** A model testing the mappings.
- **Symptom.** Three letters counted as 1, 2 or 4, if the rule began with the fonds, the person or the link table.
- **Cause.** Only a primary key in the target's key named the record. Otherwise it was that of the first table.
- **Fix.** `RecordEntries` also follows a foreign key in the key, a shared column of a row that no other written row refers to, and the target's name. `shared_record` warns across a link table, and of `MAKE_KEY('l', f.id, l.id)`.
- **Not covered.** A rule without a key whose tables are not named like the target still takes the first. `letter JOIN author` and `person JOIN letter` have the same shape, and choosing the table with most values would move the record of saved mappings to the person.
- **Tests.** The case `count_any_join_order`, and `KeyCheckTest`.
- **Script.** `join_order_changes_count.py` counts 3 in each order.
- **Cost.** Such rules give other record ids than before.

## Letters with a row for each sender

`split_record` skipped local columns such as `letter_id`, so a sheet counted 1,880 for 1,825 letters without a warning. It now reads those too, and warns if a key by value unites any of 20,000 rows
(`SampleCheckTest.warnsOfALetterWhoseRowsRepeatALocalNumber`, `k58_split_letter_counts_twice.py`). The count stays too high until the source declares `records`. The member names each record, and a
local value is a key in relayed rows, so a rule cannot compute one from it. `KeyLimitsTest` shows that.
