# Suspected snapshot bugs, and the checks after the fixes

**Found by.** A model testing snapshots and mirrors listed the suspicions.

**Fixed.** [Huge texts and deletions](publish-exhausts-memory.md), [retention across restarts](mirror-blocked-by-build.md)
and [the deletion of all copies under a lowered capacity](mirror-exceeds-capacity.md). The last two were read from the code.
With each fix disabled, its tests failed: `hugeTextIsFoundWithoutIndexingItsWords`, `hugeTextsArePublishedOrRefusedWithoutACrash`,
`restartDoesNotExtendTheGracePeriodOfAReplacedSnapshot` and `loweredCapacityKeepsTheCurrentCopyIfThatFits`.

**Not tried.** Power loss with unsynced writes, a full `SQLITE_TMPDIR`, and a refresh of over 40 million rows.

**Load runs.** `snapshots/load/run_publish_faults.py 1 150` found no violation in 557 acknowledged publishes under 16 faults.
`compare_snapshot_with_live.py sqlite 1 90`, with the ranges on long text, found no difference over 44 publishes, and
`refresh_word_index.py 1 90 40000` none over 76. Variants of the first found none in 1,016 acknowledged publishes under 12 partitions,
and in 1,974 under 43 faults during two rolling upgrades from 170d5c1c.

**Upgrade.** On a cluster that 170d5c1c had created, a `<>` on long text counted 0 rows before the upgrade and all 30,001 after
it, at the owner and at its mirror, without a publish. A removed table was then erased at the mirror, and a mapping from an edited
view worked again after the next publish. Under a file size limit, the withdrawal fell back to the whole snapshot, and a later
publish restored it.
