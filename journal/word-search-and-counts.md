# Word search and counts

## MATCH

`MATCH` is a second kind of pattern in a `Domain`, so it travels as a filter and one cached plan serves all words. One class, `Words`, spells
words for the test, the word index and the Bloom filters. The reference evaluator has its own version.

The filters hash spellings as they hash the words of `LIKE`, so a text of ASCII letters adds no entry. A separate hash would have doubled the
word entries. A summary names its spelling version, because an earlier filter would wrongly exclude `soemmerring`.

`WordSource` pushes words through templates that read one column. With two columns, each word may be in either. Domains by variable cannot
express that disjunction, so such members scan.

## Counts

The coordinator aggregates the rows of an ordinary query for the group values, the record and the arguments. The planner needed no change,
but the row limit bounds a count.

Not built: a peer could send a count for each group where the plan is one root goal without derivations, and the records are its own. `OR`
across columns makes several root goals, whose counts overlap.

Neither feature has been benchmarked.
