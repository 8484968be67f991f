# Four views showed old or unknown state as fact

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-20. A frozen snapshot list; no suspension known without voters; "no other archive" after a failed request; "no mapping leads here" for a suspended mapping.
- **Cause:** Each treated missing data as an empty result.
- **Fix:** Snapshots states its time and has Refresh. Without voters, Health lists the member's own problems and says that the others are unknown. Draft loads a missing list. An exclusion names the suspended mapping.
- **Test:** `answers.test.js`: "the snapshot list", "without voters" and "a repeated suspension and an exclusion"; `mapping-editor.test.js`: "Draft loads the list".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
