# Four messages named the wrong cause or position

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-21. A reversed period was "set up wrongly", `DSC` suggested only `ASC`, `LIMIT 0` blamed the spelling, and an unknown column was not selected.
- **Cause:** General messages covered these cases, the parser offered only its first repair, and only syntax errors have a column.
- **Fix:** The period and the limit have their own messages, the parser lists each keyword that repairs the statement, and the editor selects the name's first occurrence in the line.
- **Test:** `answers.test.js`: "a reversed period", "a misspelled keyword", "LIMIT 0" and "an unknown column".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
