# Text made from a large unsigned key was not found

- **Found by:** a model testing queries.
- **How it showed:** A search for a URI with a key above 2^63 was `complete` and empty.
- **Cause:** The inverse of the cast to text parsed only 64-bit signed integers.
- **Fix:** The preimage includes integers below 2^64.
- **Test:** `ServerProbeTest.ofTheTextOfUnsignedKeys`.
- **Script:** `queries/unsigned_key_in_text_loses_rows.py` exits with 0, with and without `--control`.
- **Cost:** None.
