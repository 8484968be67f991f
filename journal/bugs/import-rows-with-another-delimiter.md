# `peer import` took appended `;` rows for short rows of a `,` file

**Found by.** A model testing the operator's tools.

**Symptom.** `B;Schiller;1790` below `title,sender,year` became one title, without a note.

**Cause.** Other delimiters were looked for only below a header of one cell.

**Fix.** The import stops at a short row without quoted cells that another delimiter splits into as many cells as the header has.
A delimiter before a space does not count, since prose has those. `--delimiter` settles it.

**Test.** A case of `PeerImportCommandTest.ambiguousFileIsRefusedWithTheOptionThatSettlesIt` failed before. So did `import_splits_records_at_line_breaks.py`.

**Cost.** A short row such as `a;b;c` below three columns needs `--delimiter`.
