# The demo counted two letters twice

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-4. `COUNT(*)` of `creator` gave Goethe 9 and Schiller 5, not 8 and 4.
- **Cause:** A stored `creator` row was its own record, and returned around the cycle with the record of its `document`.
- **Fix:** `records` for the link tables of the demo, and of `examples/letters`. `examples/catalogs` had them.
- **Test:** `answers.test.js`: "the demo counts each author's letters once".
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** None.
