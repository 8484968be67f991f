# The demo lost letters whose author has no two-part name

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-2. A letter by `Novalis` at Prague, or by `Voltaire` at Dresden, was missing from `complete` answers.
- **Cause:** `PARSE_TEXT` and `FORMAT_TEXT` gave NULL, and `leipzig_to_jena` joined the author with an inner join.
- **Fix:** Dresden publishes a view with the whole name, which both of its mappings copy, and `leipzig_to_jena` uses `LEFT JOIN`. Three mappings of `examples/letters` had the same inner join on the sender. That example still turns such a name into NULL, as its README says; the letter arrives.
- **Test:** `answers.test.js`: "the demo passes on letters with any form of name, or none". `LettersExampleTest` still passes, but has no letter without a sender.
- **Script:** none. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** A search by name scans Dresden's view.
