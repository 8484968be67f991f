# An import split records at line breaks, and corrupted a mostly UTF-8 file

- **Found by:** a model testing the operator's tools.
- **How it showed:** An unquoted line break in a `|` file, or two in a tab file, made shifted records. With one Windows byte in a UTF-8 file, `--encoding windows-1252` stored each `Müller` as `MÃ¼ller`.
- **Cause:** The check for continued rows knew only tabs and pairs of lines. One invalid byte counted as proof of another encoding.
- **Fix:** Any run of lines with tabs or `|` that joins to one row stops the import. So does `--encoding` for a file with more valid than invalid UTF-8 sequences, with the first invalid line.
- **Still open:** With `,` or `;`, such lines are also the bytes of an ordinary file whose rows omit their empty last cells, so they are imported as rows.
- **Test:** Two more `PeerImportCommandTest.AMBIGUOUS_FILES`, and `encodingDoesNotCorruptUtf8WithOneInvalidByte`, failed before. `refusesAnUnquotedLineBreakInACommaSeparatedFile` is expected to fail.
- **Cost:** `--encoding` reads the file once more. Not timed.
