# A mirror that could not reach the voters kept withdrawn rows

**Found by.** A model retesting the snapshot fixes.

**Symptom.** The packets between a mirror and the voter were dropped. The mirror was listed in six acknowledged publishes, and 30
s later had seven files, with the withdrawn row.

**Cause.** Only the voters told a mirror of a commit.

**Fix.** While a staged snapshot awaits its manifest, the mirror asks the owner for the committed one every 10 s.

**Test.** `MirrorServiceTest.mirrorThatIsPartitionedFromTheVotersErasesWithdrawnRows` failed before.
`partitioned_mirror_keeps_withdrawn_rows.py` exited with 1 before the fix and with 0 after it, also with
`--control`.

**Cost.** Two protocol fields, and a probe after each staging.
