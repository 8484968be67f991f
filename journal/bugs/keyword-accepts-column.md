# A type, date field or qualified table in a view accepted a new column

- **Found by.** A model testing the follow-up fixes of the registry and the snapshots.
- **Symptom.** Filters with `DATE '1900-01-01'`, `EXTRACT(YEAR FROM sent)` and `FROM public.donor` were added to `SELECT *` views on PostgreSQL. They published the unaccepted columns `date`, `year` and `donor`.
- **Cause.** Each of those words stands where an operand can begin.
- **Fix.** `AcceptanceFilter` skips the three forms.
- **Test.** `AcceptanceTest.typesDateFieldsAndQualifiedTablesNameNoColumn`.
- **Script.** `keyword_or_other_table_accepts_column.py` exits with 0, also with `--control`.
- **Cost.** None.
