# `--date-format DD/mm/yyyy` moved every date to January

- **Found by:** a model testing the operator's tools, as a lead.
- **How it showed:** 15 June became 15 January.
- **Cause:** `D` is the day of the year and `m` the minute.
- **Fix:** A pattern needs `d`, `M` and `yyyy`.
- **Test:** `PeerImportCommandTest.refusesADateFormatWithMinutesOrDaysOfTheYear`.
- **Script:** None.
- **Cost:** None.
