# Line endings of CR alone changed a literal

- **Found by:** a model testing [the fix for CRLF](mapping-line-endings.md).
- **How it showed:** A literal that spans lines no longer matched, and `mapping diff` saw no difference.
- **Cause:** `diff` ends a line at CR, LF or CRLF, but the parser replaced only CRLF.
- **Fix:** A mapping reads CR as LF too.
- **Test:** `MappingParserTest.lineEndingsDoNotChangeALiteral`.
- **Script:** A save and a query on two processes.
- **Cost:** No literal of a mapping can hold a CR. A view can replace it.
