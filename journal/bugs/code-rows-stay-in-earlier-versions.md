# A deleted code row stayed in earlier versions

- **Found by:** a model reading the manual, which named it as a limit.
- **How it showed:** After a member had deleted a code row, `GET /v1/peers/NAME?version=N` still had it, and a query with `version` returned its cells for relayed rows.
- **Cause:** Code rows are part of the layout, so each [retained](../../docs/registry.md#retention-and-limits) version keeps them.
- **Fix:** Both reads remove the rows that the confirmed current layout lacks (`WithdrawnCodeRows`). A version must not give two different `complete` answers, so the member is then `layout_changed`, and each mapping that joins the table counts as partly broken. Its rules still use the remaining rows.
- **Not covered:** The registry's log and the coordinators' copies hold the bytes until the version's retention ends. Erasing them would change committed entries, or end the retention for all members. Each member could read the row while it was published.
- **Test:** `ManifestTest.earlierVersionHasNoWithdrawnCodeRow` was expected to fail. `WithdrawnCodeRowTest` is new.
- **Script:** `withdrawn_code_row_in_earlier_version.py`.
- **Cost:** Reading an earlier layout with a code table needs a majority of the voters. An edited code row counts as withdrawn, so such a query no longer returns the relayed rows that have its code. Not timed.
- **Still open:** `ManifestTest.votersEraseAWithdrawnCodeRow` is expected to fail. A later review weighed removing the rows from replaced layouts in the state machine, and did not build it.
  Broken mappings need those rows as their baseline, and all voters would have to start it at one log entry and then rewrite their logs.
