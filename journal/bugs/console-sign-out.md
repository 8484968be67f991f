# A tab kept its rights after a sign-out

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-1. With unsaved text, choosing Stay in the leave prompt left a tab able to save and delete mappings.
- **Cause:** Only the reload removed the token from memory, and `beforeunload` could cancel it.
- **Fix:** A sign-out aborts the client's running and later requests, removes the prompt, stops writes of tab state and empties the page, and then reloads. A page compares its own sign-in id, not its tab's, so that one restored from the back-forward cache ends too.
- **Test:** `mapping-editor.test.js`: the sign-out tests, in the same and another tab, in Chromium and Firefox. The test of the back-forward cache fails with the earlier comparison. It removes `no-store` from the responses, without which Chromium did not restore the page.
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** A sign-out discards unsaved text without a prompt.
