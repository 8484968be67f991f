# The import misread short rows, XML and keys written as floats

- **Found by:** models testing as archivists.
- **Symptom:** An unquoted line break split a record in two. An XML file got hints about delimiters, and following them imported 3,050 lines. A `sender_id` of `1.0`, as pandas writes it, became a shared decimal that could not join its parent.
- **Cause:** Two heuristics recognized some harmful short rows and let all others pass. Only workbooks were recognized, by file name. The type decided whether a key is local.
- **Fix:** A short row stops the import unless `--short-rows` is given; the heuristics are deleted (last in af126983). `FormatCheck` names a format by its first bytes or its file name. In `id`, `*_id` and declared integer columns, one or two zeros after the point are dropped. Other columns stay decimal, so that a repeated import keeps their layout.
- **Test:** `PeerImportCommandTest`: `unquotedTableIsRefusedOrStoredAsTheRectangleThatItsFileSpells`, `namesTheFormatOfAnotherFile`, `keyThatIsWrittenAsAFloatIsAnInteger`.
- **Also tried:** 69 respelled variants of a CSV file. None was stored with a wrong value; a column that no type fits stays text.
- **Cost:** Files that omit empty last cells need the option.
