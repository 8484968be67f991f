# Row keys were given to parts of keys, and to only one of two tables

A model testing [the fix for rules from a foreign key](key-from-foreign-key.md) found these. Each answer was `complete`. The tests are in `KeyLimitsTest`, and the script is `key_variants.py`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Stored rows that share a part of their key, such as two translations of one letter, lost their link. The release joined them. | Any function or part of a referenced column counted as the row's own key. | Without `BY ROW`, a substring or a part of the primary key stays by value. | `partOfACompositeKeyJoinsByValueBesideAForeignKeyRule`, `substringOfAKeyJoinsByValueBesideAForeignKeyRule` |
| One label split books and letters, and two relayed letters of one box got each other's senders. | Only the first table got a row key. | Each table gets one. Its rules also take the keys of the earlier tables' rows with their value, so rows that joined by value still do. | `labelThatSplitsTwoTablesKeepsTheRowsOfEachTogether` |

- **Cost.** Each further split table adds an optional join to the rules that refer to it, and its partial relayed rows are no longer reunited. This was not timed.

## Still open

No fix was built for these. In each, two sources with opposite meanings have the same layouts and rules, so either choice gives one of them wrong rows. `SET KEYS` decides each.

| Effect | Test |
| --- | --- |
| Two letters that a mapping gives one value of a `records` entry cross behind a rule from a foreign key. | `lettersWithOneValueInARecordsEntryKeepTheirSenders` |
| Partial relayed rows with one id are not reunited by a mapping that splits them. The release did so if the mapping also had a rule from a foreign key. | `partialRowsWithOneIdAreReunitedBesideAForeignKeyRule` |
| A key from a box is not refused if the rows that it links have ids of their own (`k1_child_rows_with_ids.py`). | `keyFromABoxIsAmbiguousIfItsChildRowsHaveIds` |
