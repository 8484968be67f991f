# A saved draft could not be saved again

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-13. After one failed history request, each Save said that the name exists.
- **Cause:** An editor without revisions counted as a draft.
- **Fix:** The acknowledged Save ends the draft. A failed history request shows in History.
- **Test:** `mapping-editor.test.js`: "a draft is saved twice".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
