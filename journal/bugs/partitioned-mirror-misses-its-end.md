# A mirror without the voters kept its copy after a switch to live, a leave or its removal

**Found by.** A model that read the [earlier fix](partitioned-mirror-keeps-rows.md).

**Symptom.** With the packets between mirror and voter dropped, the mirror still had the rows 90 s after the owner became live or left.
No answer is affected, since the coordinator's manifest names the snapshot.

**Cause.** The mirror asked the owner only after a staging, and only for a manifest with a snapshot.

**Fix.** It asks the owner in each poll, every 20 s (`ManifestProbe`). The reply has the manifest's revision, and whether the mirror is
still assigned. If neither the owner nor the voters answer, a random member reads the manifest for it.

**Test.** `MirrorServiceTest.partitionedMirrorErasesACopyThatItNoLongerHolds`, whose cases `live` and `stopped` failed before.
`snapshots/partitioned_mirror_misses_its_end.py` failed before with `live` and `leave`, and passes now with those, `dropped` and `expelled`.

**Cost.** One probe for each copy every 20 s, and a read at the voters while the owner is down or runs 0.2.0. Two protocol fields.
