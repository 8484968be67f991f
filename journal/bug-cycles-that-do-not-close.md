# Open: finite cycles that are refused, and cycles that do not close

Models found both in this journal. No fix was attempted, since each needs a new algorithm. Neither gives a wrong answer.

| Bug | Cause | Test that is expected to fail |
| --- | --- | --- |
| A finite cycle is refused as unbounded. | The [proof](finite-cycles.md) takes a text that a template uses twice for two texts. | `CycleCheckTest.acceptsAFiniteCycleWhoseTemplateTakesOneTextTwice` |
| All peers behind a cycle on which rewriting does not close are `rewriting_limit`. | The [chase](chase-fallback.md) stops at 16 peers or 20,000 rows of a table. | `ChaseFallbackTest.cycleWithManyPeersBehindItGivesACompleteAnswer` |
