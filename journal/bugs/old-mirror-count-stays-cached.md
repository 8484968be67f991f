# An old mirror's count stayed cached after the upgrade

- **Found by:** a model retesting the fixes of the console and of counts.
- **Symptom:** An owner was upgraded and published, and then its mirror was upgraded. A `complete` count of two [equal rows](equal-rows-without-key.md) was still 1, in two of two runs.
- **Cause:** A mirror of 170d5c1c gives such rows one record. By the code, a relay caches that lookup until the next publish.
- **Fix:** The upgrade step's publish now follows the upgrade of the owner and all its mirrors. No code changed.
- **Test:** none.
- **Script:** `mixed_equal_rows.py` fails in the former order. It passes with `--republish`, which publishes last, and with `--control`, which upgrades the mirror first.
- **Cost:** none.
