# A late error of a search moved the focus

- **Found by:** a model retesting the fixes of the console and of counts.
- **Symptom:** An error about the first field arrived while the user typed in the second. The next digit went to the first.
- **Cause:** The search view ignored that its fields had changed since the request.
- **Fix:** Such an error starts with "Before your last edit" and leaves the focus alone, as in the editors.
- **Test:** `answers.test.js`: "a late error of a search leaves the focus in the edited field". It failed before the fix.
- **Script:** none; the test drives the demo in Chromium.
- **Cost:** none.
