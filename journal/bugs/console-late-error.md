# A late error selected newer text

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-11. Typing overwrote the word at the position of an earlier text's error.
- **Cause:** The editor marked every error.
- **Fix:** An error of an earlier text is labelled as such, and moves neither selection nor focus.
- **Test:** `answers.test.js`: "a late syntax error"; `mapping-editor.test.js`: "a late error of Check".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
