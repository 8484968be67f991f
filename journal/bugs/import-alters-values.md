# An import stored other values than its files show

- **Found by.** Models testing imports.

| Symptom | Cause and fix | Script |
| --- | --- | --- |
| Dates before 1900 and East Asian dates became numbers. | POI converts neither. `CellDecoder` now counts the days, with LibreOffice's epoch and Julian calendar. | `xlsx_date_before_1900.py`, `xlsx_east_asian_date_is_number.py` |
| `Ms. 017` became `Ms. 000`, and `1962/007` became 7. | POI's test for dates counts quoted letters, and few formats were kept. Formats are now classified without their literals, and POI's `CellFormat` shows identifiers. | `xlsx_shelfmark_becomes_zeros.py`, `xlsx_format_drops_part_of_identifier.py` |
| A workbook with 1,000 pictures was refused. | POI's limit on entries was raised. | `xlsx_with_many_pictures_is_refused.py` |
| A period left out an unread date. | It is NULL then, with a note. `1850 to 1950` is read. | `period_omits_unread_date.py` |
| An authority id had several spellings. | The patterns accept browsers' addresses and subject ids, and a known file is preferred among several ids. | `authority_id_keeps_spelling.py` |
| A person in a note became a sender. | Notes and dates are skipped. | `tei_note_adds_sender.py` |
| `Letters1793` was one word. | Names, titles and dates end a word, unless an ending such as `s` follows. | `markup_joins_words.py` |
| Titles kept `<<Der>>`. | The marks are removed. | `marc_title_keeps_sorting_marks.py` |
| Years such as `1793.0` became decimals. | A column of only such years is an integer. | None |
| The shelfmark `3.11.1945` became a date. | The import asks if the header names an identifier. | None |

- **Test.** `WorkbookImportTest`, `XmlImportTest` and `PeerImportCommandTest` fail in these cases without the fix. The scripts exit with 0.
- **Cost.** Computed ids hash the title as it was read before, so they stay. They change for a record without an id that had a sender from a note, or an early timestamp. A kept column keeps its type, so one whose numbers now read as dates or text fails the refresh until the catalog is imported anew. An amount from 1400 to 2099 with a last zero, under the format `0.00`, needs `--type`.
- **Open.** Under any other header, shelfmarks that are all valid dates are still dates. Asking about each column of dates would refuse most ordinary files. `0"a"` is read as an amount with a unit.
