# Edit as SQL showed an old answer

- **Found by:** a model retesting the fixes of the console and of counts.
- **Symptom:** A second click on Edit as SQL showed the first click's answer as complete, without a letter that was stored in between.
- **Cause:** The SQL view reuses the answer of its current URL. Only Show rows invalidated it.
- **Fix:** Edit as SQL does too.
- **Test:** `answers.test.js`: "Edit as SQL runs its query each time". It failed before the fix.
- **Script:** none; the test drives the demo in Chromium.
- **Cost:** none.
