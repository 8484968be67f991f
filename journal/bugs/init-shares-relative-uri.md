# `peer init` shared a key because it was named `uri`

- **Found by:** a model testing the operator's tools.
- **Symptom:** Two members stored `/repositories/2/archival_objects/1`, and each letter also got the other's creator.
- **Cause:** The name alone counted as an authority number.
- **Fix:** Only the values show a URI: all must be absolute, and not on the loopback host. Any other such key is `peer_scoped`.
- **Test:** `ConfigDraftTest.scopesAKeyNamedUriThatHoldsRelativePaths`.
- **Script:** `tools/init_shares_relative_uri_key.py` now exits with 0, also with `--control`.
- **Cost:** None.
