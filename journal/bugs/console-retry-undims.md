# Try again showed an old query's answer as current

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-5. After editing a parameter, Try again showed the earlier parameter's answer undimmed.
- **Cause:** Each run cleared the stale mark.
- **Fix:** A retry keeps it.
- **Test:** `answers.test.js`: "Try again keeps the answer of an edited query dimmed".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
