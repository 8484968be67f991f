# A refusal quoted a withdrawn row to another member

- **Found by:** a model testing snapshots.
- **Symptom:** The owner withdrew a row by a publish and went down. A refused save at another member then quoted that row. A live member's rows were quoted in the same way.
- **Cause:** `DispatchedRows` kept sample rows for a day under the layout alone.
- **Fix:** They are kept under the snapshot id too. A live member's earlier rows still refuse a mapping, but the message quotes only rows that are known to be published.
- **Test:** `RefusalClusterTest.refusalQuotesNoWithdrawnRowOfAMemberThatIsDown`.
- **Script:** `snapshots/refusal_shows_withdrawn_row.py` passes, also with `--control`.
- **Cost:** While a live member is down, a refusal that rests on its rows names the kind and the mappings, but shows no example.
