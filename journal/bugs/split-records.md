# The letters example counted 8,417 for 8,209 letters

- **Cause:** Four members store a row for each sender or addressee, and had no `records` entry: 59 extra rows at `portal`, 84 at
  `spreadsheet`, 57 at `cards` and 8 at `collector`. The answer warns only if records come from several tables.
- **Fix:** `records` at those four. A save, `mapping check` and `network check` warn of `split_record`.
- **Options for the warning:** One in each count over a table without a key would miss `portal` and `cards`, which have row numbers,
  and would never end for a table whose rows are its letters. Only the data tells the two apart, so the check reads the sample. On the
  old example it names the four tables and no other.
- **Not covered:** A count's answer has no such warning. Neither has a table that no mapping reads, or whose first repeated row comes after 2,000 rows.
- **Tests:** `LettersExampleTest`, and `SampleCheckTest.warnsOfALetterWithARowForEachSenderAndNotOfARepeatedTitle`.
