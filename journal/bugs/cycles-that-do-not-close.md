# Open: finite cycles that are refused, and cycles that do not close

Models found these in this journal. They stay open, since each needs a new algorithm. None gives a wrong answer: the first is a refusal with a remedy that works, and the others are `partial` with a warning.

| Bug | Cause | Test that is expected to fail |
| --- | --- | --- |
| A finite cycle is refused as unbounded. | The [proof](../finite-cycles.md) takes a text that a template uses twice for two texts. | `CycleCheckTest.acceptsAFiniteCycleWhoseTemplateTakesOneTextTwice` |
| All peers behind a cycle on which rewriting does not close are `rewriting_limit`. | The [chase](../chase-fallback.md) stops at 16 peers or 20,000 rows of a table. | `ChaseFallbackTest.cycleWithManyPeersBehindItGivesACompleteAnswer` |
| An accepted ring always lists its peers as `rewriting_limit`. | Rewriting does not close on ring 7310261, the chase does not cover it, and the search for recursions finds no example to refuse it with. | `CycleEnumerationTest.ringWithoutAKnownRecursionIsComplete` |

- The first needs the proof to track the language of each variable. Accepting without a proof would admit cycles that are unbounded.
- The second test has a transitive closure, which no finite union of subqueries expresses. Only a chase can answer it. A higher limit would pass the test and move the same failure to a larger network,
  since a chase's work grows with the square of the peers. Ending it needs a distributed chase.
- The third needs a stronger containment test or a faster chase.
