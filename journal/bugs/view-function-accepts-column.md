# A function or table in a view accepted the new column of its name

**Found by.** A model retesting the snapshot fixes.

**Symptom.** A filter with `date('now')`, `FROM donor` and `"shelf note"` was added to a `SELECT *` view. That published the
unaccepted columns `date`, `donor` and `note`.

**Cause.** Each new word outside a literal or comment counted as a column's name.

**Fix.** A name counts only where an operand begins or a list item ends, and not as a function, a qualifier or part of a quoted
identifier. A table beside a comma still counted, until
[a later fix](other-table-accepts-column.md) replaced this rule.

**Test.** `AcceptanceTest.functionsTablesAndLongerIdentifiersOfAViewNameNoColumn` failed before.
`function_or_table_name_accepts_column.py` exited with 1 before the fix and with 0 after it, also with
`--control`.

**Cost.** None.
