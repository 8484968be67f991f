# Typed SQL was lost when its query ran again

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-10. The link to the typed text did nothing, and the next edit deleted the text.
- **Cause:** A draft is stored under its query's URL, which had become the current one.
- **Fix:** Running a query moves that URL's draft to a URL of its own.
- **Test:** `answers.test.js`: "typed SQL survives another run".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
