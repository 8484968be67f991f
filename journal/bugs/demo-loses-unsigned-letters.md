# The demo lost letters without an author at Marbach

- **Found by:** a model retesting the fixes of the console and of counts.
- **Symptom:** A `complete` answer at `marbach` lacked a letter of `bonn` that has no creator.
- **Cause:** `bonn_to_marbach.sql` had the inner join that [an earlier fix](demo-loses-letters.md) removed from `leipzig_to_jena.sql`.
- **Fix:** `LEFT JOIN`.
- **Test:** `answers.test.js`: "a letter without an author reaches the end of the demo's cycle". It failed before the fix.
- **Script:** none; the test drives the demo in Chromium.
- **Cost:** none.
