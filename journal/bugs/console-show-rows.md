# Show rows showed old rows or an old error

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-6. A second Show rows sent no request.
- **Cause:** The SQL view ignores its current link, so that switching views keeps the answer.
- **Fix:** Show rows invalidates that answer.
- **Test:** `answers.test.js`: "Show rows runs its query each time".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
