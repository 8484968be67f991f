# Open: the export of an idle view or MySQL member is partial

- **Found by.** A model testing [the export of live members](export-mixes-live-states.md).
- **Symptom.** An export of more than one page has all rows, but exits with 3. Its warning said that the member had committed. 0.2.0+6a31a825 exits with 0, and warns.
- **Cause.** Without a change token, each transaction has a new state id. That holds for MySQL, for a standby, and for each view of a server.
- **Change.** The warning names this cause, and `--page-rows`. Two equal reads prove no single state, so the answer stays partial. A proof needs a transaction that lasts for all pages.
- **Test.** `IdleViewExportTest` is expected to fail.
- **Script.** `export_of_idle_member_is_partial.py` exits with 1.
