# A conflict hid a suspension

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-7. Replace lifted another's suspension unannounced, and the list kept a deleted mapping.
- **Cause:** The conflict ignored `suspension_reason`, and did not refresh the list.
- **Fix:** The message names author and reason, the button says that it ends the suspension, and the list is refreshed.
- **Test:** `mapping-editor.test.js`: "a conflict names a suspension, and refreshes the list".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
