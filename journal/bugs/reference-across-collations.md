# A `references` entry across two collations failed each read of its column

- **Found by:** a model testing the connectors. 0.2.0 has it.
- **How it showed:** With `references: {note.code: letter.code}`, `unicode_ci` in one column and `general_ci` in the other, and a text foreign key on `letter.code`, each read of `note.code` was `database_error` ("Illegal mix of collations").
- **Cause:** `ColumnPublisher.readParentSpelling` looks up a respelled parent also where the two columns have no shared collation, and compared them with a bare `=`.
- **Fix:** `MariaDbDialect.formatConvertedEquality` asks the server whether it can compare the columns. If not, identical text is equal, as it is without the parent's foreign key. The lookup converts the child's value, so the parent's index still applies. Pairs that the server can compare keep their SQL.
- **Test:** `ServerSchemaTest.referenceWithAnotherCollationJoinsARespelledParent`. Script: `reference_with_other_collation.py`.
- **Cost:** One more statement for each such pair when the schema is built; not timed.
