# A checkout with CRLF changed a mapping's rows

- **Found by:** a model testing the operator's tools.
- **How it showed:** A literal with a line break no longer matched, and `apply` saw no difference. A lead: U+2028 looks like the end of a comment, but the `WHERE` after it was dropped.
- **Cause:** The parser kept CR in literals, while `diff` compares by lines.
- **Fix:** Mappings read CRLF as LF. A line comment with a Unicode line separator is refused.
- **Test:** `MappingParserTest.lineEndingsDoNotChangeALiteral` and `refusesACommentThatSeemsToEndAtAUnicodeLineSeparator`.
- **Script:** `line_endings_change_mapping.py` exits with 0, with and without `--control`.
- **Cost:** A saved literal with CRLF now has LF. A saved mapping with such a comment is broken until it is corrected.
