# A trace showed an invalid value as unknown

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-19. `ca. 1800` in an integer column was *unknown* under "As stored".
- **Cause:** A member publishes such a value as NULL.
- **Fix:** A trace with an unknown cell says what that can mean. The value itself is not published, and is not shown.
- **Test:** `answers.test.js`: "a trace explains an invalid stored value".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
