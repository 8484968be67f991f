# A disk without proof published or served rows

- **Symptom.** A backup from before a member's first start published its old database when it joined again. A view that was deleted during an upgrade
  from 170d5c1c stayed in the snapshot if `accepted-layout.json` was lost and a table had its name. An edited view stayed if `publish.state` was lost.
- **Cause.** Each check recognized the harmful states, and let an unknown one pass: a disk that had never run counted as new, and unknown views as unchanged.
- **Fix.** Under a name that has published, a disk without that publish waits for `peer publish`, which `cluster start` sends for a new disk that it joins.
  A snapshot whose views neither the manifest, the publish log nor `accepted-layout.json` records is withdrawn whole. A start writes `accepted-layout.json`
  anew, so the loss is first noted in the publish log; otherwise a crash before the withdrawal would hide it.
- **Cost.** A snapshot of 170d5c1c is not served from its mirror after the loss of its owner's disk, unless it was published again since.
- **Tests.** `SnapshotRestoreTest`, `SnapshotUpgradeTest`, and the property test `RandomSnapshotRestoreTest`.
