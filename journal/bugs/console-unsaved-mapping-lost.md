# Unsaved mapping text was lost after a reload

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-9. A failed history request, or a reload in another view, let the text be erased without a question.
- **Cause:** The editor was restored only in its view, after two requests had succeeded.
- **Fix:** It is restored at the start, without a request.
- **Test:** `mapping-editor.test.js`: "unsaved text survives a reload" and "closing asks about unsaved text".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
