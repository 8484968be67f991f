# Ambiguous keys were served, or broke a mapping without a sign

- **Found by.** Models testing the mappings, the registry and the operator's tools.
- **Symptoms.** A key from a box number linked titles and senders of joined tables, passed a sample without a repeat, and crossed the next two letters of one box. The first `cluster up` served keys that a save refuses. Such a mapping stopped working once the registry dropped the record of that load. A mapping that an upgrade broke was in no `status`. A refusal advised `SET KEYS BY VALUE;`, which also changed the key of the persons.
- **Cause.** A key whose value has a row of its own was taken for a name, and left to the sample. The first load was exempt, and was recognized by request records. `ProblemIndex` read only revisions.
- **Fix.** A key is ambiguous if it alone links columns of joined rows, also beside such a row. The first load refuses ambiguous keys, and nothing is exempt from counting as broken. Each voter looks for them in the background (`AmbiguousKeyScanner`), and reports them like other broken mappings. Each remedy names its one key.
- **Rejected.** Checking all rows at each change. The same rules are right for a person and wrong for a box, whether or not a value repeats, so only the author can say which is meant. One line does that, and needs no scan.
- **Tests.** `KeyCheckTest.refusesAKeyThatLinksJoinedRowsToALetterWithOnlyItsBox` was expected to fail. `remedyForARepeatedKeyNamesOnlyThatKeyAndThenTheCountGetsAWarning` there, `MappingValidatorTest.firstLoadRefusesAnAmbiguousKey` and `ambiguousKeyOfAnEarlierFirstLoadIsBroken`, and `ProblemIndexTest`.
- **Scripts.** `k1_key_from_box_crosses_senders.py`, `k55_first_load_crosses_senders.py`, `refusal_advice_crosses_persons.py` and `upgrade_breaks_mapping_silently.py`. `compaction_breaks_first_mapping.py` needs `cluster up` to accept its key, so `compaction_keeps_first_mapping.py` replaces it.
- **Cost.** Such saved mappings are broken after the upgrade until they say `SET KEYS`. Seven case files needed that line, and no mapping of `hard`, `extreme` or `irregular` at 200 to 300 peers. Each voter parses all mappings once after its start, which was not timed.
- **The generator `irregular`.** At 800 peers, seed 733 had a mapping that `network check` of 6a31a825 reports as ambiguous too: a place key from its name, in two record tables. The generator now declares such keys `BY VALUE`,
  in 78 of that seed's 3,032 mappings. Compare two builds on one generator's output.
