# A restore published unaccepted columns through a view

- **Found by:** a model testing the operator's tools.
- **How it showed:** A new column rebound a view, which the peer withheld. After a restore from the key alone, `complete` answers had the new column's values.
- **Cause:** Only `accepted-layout.json` has the sources of a view. A start accepted the names of all saved layouts without them, and took the current sources as accepted.
  A backup from before the view, or from 0.2.0, did the same.
- **Fix:** For an entry without sources, the names that only earlier saved layouts have become `unverifiedColumns`. A view withholds those that it has at that moment, across restarts, until `peer accept-layout`.
- **Still open:** A column that rebinds a view after the last saved layout, as while the member is down, is published if the record is lost too. The database and the registry then look exactly as after a
  restore with no change, since a layout has no sources. Telling them apart needs the sources in the registry, where voters of 0.2.0 drop them; withholding every view after a restore would withdraw what is published.
  Neither was built. `LayoutSourceTest.restoreWithholdsAColumnThatWasReboundAfterTheLastSavedLayout` is expected to fail.
- **Test:** `LayoutSourceTest.restoreKeepsReboundColumnsWithheldUntilTheyAreAccepted` failed before, for all three kinds of record. `restoreWithdrawsNoPublishedViewAndNoColumnThatReturns` checks that nothing else is withheld.
- **Script:** `lost_state_publishes_withheld_view_column.py` failed before, and passes now.
- **Cost:** A new field in the file. A view that the last saved layout lacked for another reason, such as one that was removed from `peer.yaml` before a restore or the upgrade from 0.2.0, needs `peer accept-layout` when it returns. Not timed.
