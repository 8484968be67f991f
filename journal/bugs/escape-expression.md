# Some expressions after `ESCAPE` were refused

- **Found by:** a model testing the fixes of answers and tools.
- **How it showed:** `ESCAPE (?)` and `ESCAPE CAST(? AS TEXT)` failed before `AND`. `ESCAPE ? || ''`, which worked at 170d5c1c, failed with a message about `0x0`.
- **Cause:** The rewriting of `ESCAPE` covered only a bare parameter.
- **Fix:** It covers these forms, and a misplaced `ESCAPE` has its own message.
- **Test:** `testing/cases/escape_parameter.json`.
- **Script:** `print_parameter_answers.py` gets the row for all three.
- **Cost:** None.
