# A mapping that was reopened during its Save looked current

- **Found by:** a model retesting the fixes of the console and of counts.
- **Symptom:** After the Save ended, the editor showed the earlier text without a note.
- **Cause:** The result of a closed editor's Save refreshed only the sidebar.
- **Fix:** It also refreshes the open editor's history, which marks the text as outdated.
- **Test:** `mapping-editor.test.js`: "a mapping that is reopened during its Save is marked as outdated". It failed before the fix.
- **Script:** none; the test drives the demo in Chromium.
- **Cost:** one more request in that case.
