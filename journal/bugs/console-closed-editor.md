# A closed mapping editor kept working

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-8: its late Check overwrote the next editor's stored text. console-12: its queued Save went live, or was refused, without a message.
- **Cause:** Nothing told an editor that it was replaced.
- **Fix:** `closeEditor` cancels queued actions and stops writes of the stored edit. A change that was already sent reports under the list.
- **Test:** `mapping-editor.test.js`: "a closed editor's late check", "discarding cancels a queued Save", and both "after its editor closed".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
