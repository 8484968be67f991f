# Chased answers had no independent oracle

- **Found by:** a model reading the journal.
- **Cause:** The chase runs the code of the reference evaluator, so comparing the two finds no mistake that they share.
- **Fix:** `ChasedRingTest` generates recursive rings of two to four members, with converted years, equal values across members, and a portal that splits each letter by a made key.
  It asserts that each member is chased, and takes the expected rows and sources from the stored letters. It found no wrong answer.
- **Not covered:** NULL, code tables, and keys inside the ring.
