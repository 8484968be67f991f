# Tests that were skipped or weakened

A model reading the journal and the tests listed these. None has a script.

| Test | Weakness | Now |
| --- | --- | --- |
| `RollingUpgradeTest` | Skipped in CI | `bin/check` builds 170d5c1c and runs it. It also covers accepted layouts and personal tokens. |
| The history checker | Its reference stopped at 100 paths | It follows 10,000. |
| `CycleEnumerationTest` | 16 seeds, and no rows compared once an answer was partial | 40 seeds, of which 34 closed and 6 were chased. Partial answers are checked. |
| `RandomNetworkTest` | Never failed the source of a rule over code tables | It does, since [that bug](code-rule-rows.md) is fixed. |
| Seed 333446 | Broke a promise once | Runs in CI, and passes. Its cause stays unknown. |
| Seeds 7312275 and 7700343 | Reached `row_limit` at a healthy peer | They did not in one run. They run in CI, where only that outcome is tolerated, since it depends on timing. |
| Ring 7310261 | Five peers are `rewriting_limit` | Still so. Its rows are checked, and the test for a complete answer is expected to fail. |

`RandomNetworkTest` keeps its planning timeout of 100 ms and its tolerated share of partial answers, because some random cycles use any time that they get.
`LettersExampleTest` still needs data from outside the repository, which the project does not copy.
