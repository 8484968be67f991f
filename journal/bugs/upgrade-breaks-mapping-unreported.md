# A mapping that the upgrade broke was not reported

- **Found by.** A model testing the operator's tools.
- **Symptom.** A mapping that 0.2.0 had saved had U+2028 in a comment. After the upgrade its queries were `partial`, but `status`, `network status` and the metrics showed no problem.
- **Cause.** [Such a comment is now refused](mapping-line-endings.md), also in saved text. `ProblemIndex` listed only the problems that a saved change had recorded.
- **Fix.** A separator at the end of a comment hides nothing, and is accepted again. If text follows it, that may be a condition, so the mapping stays broken, and `ProblemIndex` lists it with its line.
- **Test.** `MappingParserTest.acceptsAUnicodeLineSeparatorAtTheEndOfAComment` and `ProblemIndexTest.listsAMappingOfAnEarlierReleaseWhoseCommentIsNowRefused` fail without the fix.
- **Script.** `upgrade_breaks_mapping_unreported.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** For each version, a voter searches the mappings for three characters, and reads the tokens of those that have one; not timed. The report needs upgraded voters.
