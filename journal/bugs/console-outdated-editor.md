# The editor showed a replaced mapping as current

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-14. Text and verdict looked current after a change elsewhere.
- **Cause:** Returning to the view refreshed only the list.
- **Fix:** It refreshes the history too. A newer revision is named, and withdraws the verdict.
- **Test:** `mapping-editor.test.js`: "returning to the editor".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
