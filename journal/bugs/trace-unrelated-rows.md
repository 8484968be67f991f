# `trace` showed 50 other letters, and not the traced one

- **Found by:** a model testing mappings.
- **How it showed:** The query named the person before the letter.
- **Cause:** Each rule was restricted to the first record alone.
- **Fix:** It is restricted to all records that it joins. Only a rule that then has no row falls back to the first record, and its rows come last.
- **Test:** `TracedRowsTest`.
- **Script:** `mappings/trace_shows_unrelated_stored_rows.py` exits with 0, with and without `--control`.
- **Cost:** Up to one more read for each rule.
