# A refresh combined an edited `source` with the views of the start

- **Found by.** Models testing imports and the operator's tools.
- **Symptom.** One edit of `peer.yaml` named a full export and added a view that hides its closed rows. A refresh before the restart published those rows.
- **Cause.** The import's process loaded the file again, while the peer exported by its own reading.
- **Fix.** `PeerConfig` keeps the text that it was parsed from. The child gets that on its standard input, and `publish.state` hashes it, which was a third reading.
- **Test.** `RefreshConfigTest`.
- **Scripts.** `refresh_applies_half_of_edited_config.py` and `publish_mixes_old_and_new_config.py`.
- **Cost.** An edit of `source` needs a restart, like any other.
