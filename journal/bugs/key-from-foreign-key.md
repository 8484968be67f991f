# A rule from a foreign key crossed or unlinked the rows of a split letter

- **Found by.** Models testing the query engine and the mappings.
- **Symptom.** Two rules split a letter by its primary key, and a third made the same key from a note's foreign key. Two relayed letters of one box then got each other's senders, and relayed letters without an `id` lost theirs, in `complete` answers.
- **Cause.** A key whose uses read several tables got clause 4 as a whole. That equals clause 1 only on rows that respect the primary key, which relayed rows need not do.
- **Fix.** The rules that split the row keep the clause that they have alone (`MappingKey.getRowKeys`). Each other use joins the rows with its value and takes their keys. It also keeps its key by value, so that two references to a missing row still meet. This covers primary, composite and referenced keys, and self-references.
- **Tried first.** The lookup compiled as a user's join. `SUBSTR` of a linked key then lost its hidden key, and 3 of the 60 older chains crossed rows. The lookup now compares exactly what the join by value compared.
- **Not covered.** A `records` entry declares that rows with one value are one record, so its key stays by value unless the mapping that fills it, or the one that splits it, says `BY ROW`.
- **Test.** `RecordIdentityTest.ruleFromAForeignKeyLeavesTheRowsOfItsLetterTogether`, whose expected rows are the stored facts. Before the fix, 26 of 60 chains gave wrong rows. 400 pass now, with `records` entries added.
- **Scripts.** `key_from_foreign_key_crosses_senders.py` and `note_rule_drops_senders.py` give the right rows.
- **Cost.** Two partial relayed rows with one id are no longer reunited by such a mapping, as they never were without the third rule. About 12% of the generated mappings have a row key, and their plans shrank: a query had 3,000 rewritings for 6,190 on `hard` at 200 peers, and 672 for 861 on `irregular` at 300. Of 120 answers, 119 were equal, and one had been partial at its timeout. That is one run each on a busy machine.
