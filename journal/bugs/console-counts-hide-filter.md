# Failed or partial counts hid a filter or an archive

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-17. One row with no sign of its year filter; "At least 7 letters" without the unreached archive.
- **Cause:** An error replaced the summary that held the filters, and the warning gave only a number.
- **Fix:** The filters stay beside the error. Partial counts name their archives, and offer Count again.
- **Test:** `answers.test.js`: "a filter stays visible" and "the counts name an archive".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
