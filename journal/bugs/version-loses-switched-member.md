# A query with `version` lost a member that had switched to snapshots

- **Found by:** the history checker, which then got an excuse for it.
- **How it showed:** At a version from before the switch, the member was `layout_changed`, although its tables were the same.
- **Cause:** A snapshot indexes all columns, and `NetworkView.replaceGraph` compared whole layouts, with their indexes.
- **Fix:** It compares fingerprints, as a live member does. They cover all but the indexes. `CauseVerifier` no longer accepts a switch as a cause.
- **Test:** `ManifestTest.versionFromBeforeASwitchToSnapshotsReadsTheMember` failed before.
- **Script:** `snapshots/earlier_version_loses_switched_member.py` exits with 1 on 0.2.0, and with 0 now. The switch back to live lost no member in either.
- **Cost:** Such a query hashes both layouts of each snapshot member whose layout differs. Not timed.

## Open

Neither gives a wrong answer, and no fix was tried.

| Bug | Cause | Test that is expected to fail |
| --- | --- | --- |
| A version that 0.1.0 saved lists a member with a natural or composite key as `layout_changed`. | That layout [names no key](../wire-format.md#migration). Taking today's keys would change what the version's mappings mean whenever a key changes. | `MigratedVersionTest.memberWithANaturalKeyIsRead` |
| A broken two-way link lists every peer whose rows could cross it and return. | A broken mapping [has no rules](../coverage-cost.md#peers-behind-a-broken-mapping) that would show that those rows add nothing. | `PlannerTest.brokenTwoWayLinkListsOnlyItsLeaf` |
