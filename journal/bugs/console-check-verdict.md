# Check passed what Save refuses

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-16. "The mapping can be saved" for an existing name, or another member's target.
- **Cause:** Only Save checked the name, and the peer checks a mapping for any target.
- **Fix:** The console's Check tests both.
- **Test:** `mapping-editor.test.js`: "Check refuses an existing name".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
