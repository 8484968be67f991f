# An ambiguous key that 0.2.0 saved can still cross rows (open)

- **Found by:** a model reading the upgrade steps.
- **How it showed:** 0.2.0 accepted mappings that a save now refuses as `ambiguous_key`. They stay in force, and two letters in one box give 4 pairs for 2 in a `complete` answer.
- **Cause:** Such a key groups by value, as it did in 0.2.0.
- **No fix exists that keeps the right answers of 0.2.0:** One mapping text serves a source whose rows with one value are two letters, and a source whose rows with one value are one record. Their layouts and rows can be equal up to names, and the right answers differ.
  Clause 2 would lose pairs of the second source in a `complete` answer. Counting the mapping as broken would take its rows out of all answers at the upgrade, also where no value repeats.
  Only the administrator can decide, so `network check` reports each such mapping.
- **Test:** `CaseFilesTest.ambiguousKeyOfASavedMappingCrossesNoRows` was expected to fail, and has been removed since.
