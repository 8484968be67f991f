# A rule that starts from the sender counted letters as one

- **Found by:** a model testing mappings, as a lead.
- **Symptom:** With `FROM person JOIN letter` and no key in the target row, `COUNT(*)` was 1 for 2 letters, without a warning.
- **Cause:** As documented, such a row has the record of the rule's first table.
- **Fix:** The answer is unchanged. Taking the referring table instead would count a letter once for each sender under `FROM letter JOIN party`, and the keys of both joins look alike.
  The save now warns of `shared_record` if the referring table has the target's name or gives it more values.
- **Test:** `KeyCheckTest.warnsOfARuleThatGivesLettersTheRecordOfTheirSender`.
- **Script:** None.
- **Cost:** None.
- **Why the count is right:** `COUNT(*)` counts records, not rows, and the contract gives a derived row without a record key the record "of the rule's first table". These rows have one record, the sender's.
  The case `record_of_the_first_table` has this count and both remedies, and the independent evaluator gives the same three counts. A refusal would also hit a correct rule with the same join,
  such as one that lists each person's letters and is meant to count persons.
