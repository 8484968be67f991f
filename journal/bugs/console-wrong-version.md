# A request without effect claimed another change's version

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-15. A repeated suspension, or an unchanged Save, named the network's latest version, and a new reason was dropped silently.
- **Cause:** The peer acknowledges a request that changes nothing with the current version.
- **Fix:** The console names the revision in force, from the history, and says when a reason was not saved.
- **Test:** `mapping-editor.test.js`: "a Save that changes nothing"; `answers.test.js`: "a repeated suspension".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** The confirmation waits for the history request.
