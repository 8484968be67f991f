# The public search kept blanks, and did not dim its answer

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-18. `goethe ` found nothing, and an edited name left the answer undimmed.
- **Cause:** The page neither trimmed nor watched its fields.
- **Fix:** It does both, with the console's stale marker.
- **Test:** `answers.test.js`: "the public page trims a name".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
