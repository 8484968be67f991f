# A drafted `records` setting merged two letters after the next import

- **Found by:** a model testing the operator's tools. 0.2.0 has it.
- **How it showed:** The shelfmarks of a sheet were distinct at the first `peer import`. A later import had a second letter in Box 7, and `COUNT(*)` gave 2 for 3 letters in a `complete` answer.
- **Cause:** `KeyAdvisor.draftUndeclaredKey` made a setting of a key that only the current rows, and no constraint, keep unique.
- **Fix:** The `records` line is a proposal. So is the `peer_scoped` line, which needs a natural key, unless a drafted `references` entry makes the column one. An existing `peer.yaml` is not changed.
- **Tests:** `ConfigDraftTest.onlyProposesAShelfmarkThatALaterRowCanRepeat`. `draftsTextKeysByTheirMeaning` required the setting, and now requires the proposal. Script: `drafted_record_key_merges_later_rows.py`.
- **Cost:** not timed.
