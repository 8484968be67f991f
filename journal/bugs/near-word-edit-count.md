# `Bach~2` allowed one edit, and `Li~` none

- **Found by.** A model testing the query engine.
- **Symptom.** `Bach~2` missed `Buck`, and `Li~` missed `Lu`.
- **Cause.** `WordPattern` and the reference evaluator capped the distance below half the word's length. The manual has no such cap.
- **Fix.** The cap is gone. Members of the previous release already accept such patterns.
- **Test.** `SearchExclusionTest.shortWordHasTheRequestedEditCount`.
- **Script.** `near_word_ignores_requested_distance.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** A snapshot cannot use its word index for such a short word, and scans the column.
