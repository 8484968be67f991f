# An import shifted cells after a comma in prose, and merged 1962.0 with 1962.00

- **Found by:** a model testing the [earlier fix](import-placeholders-and-short-rows.md).
- **How it showed:** `Schiller, F.,Jena` filled three columns if other rows were short, or if every row had such a comma. `Goethe,Notes` above `Goethe,Letters` became the header. `1962.0` and `1962.00` became one number.
- **Cause:** Only the number of cells revealed a comma, one common name proved a header, and each fraction of zeros was judged alone.
- **Fix:** The import stops with the option that settles it if only some delimiters have a space after them in such a file (`PaddingCheck`), if a header with one common name has a cell that recurs in its column, or if a column has both spellings of a zero fraction.
- **Still open, since the bytes are ambiguous:** `Goethe,Notes` above `Schiller,Letters` and the ordinary `Poet,Notes` above the same row differ only in what one word means. Any word can name a column, so a rule that refuses the first refuses ordinary headers. The output prints the header of such a file.
  `Schiller,F.,Jena` below `sender,place,note` is, byte for byte, also the correct export of a row with the place `F.`, so no reader can tell them apart.
- **Test:** `PeerImportCommandTest.refusesAnUnquotedCommaThatFillsAShortRow` and three more `AMBIGUOUS_FILES` failed before. `ordinaryFileNeedsNoOption` has eight similar files that must pass. `refusesAFirstRecordWithACommonColumnName` and `refusesAnUnquotedCommaWithoutASpaceThatFillsAShortRow` are expected to fail.
- **Cost:** A file with short rows and a stray space before a word needs `--quoting`. Prices typed as both `5.0` and `2.00` need `--type`.
