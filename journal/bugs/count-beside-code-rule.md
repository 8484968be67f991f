# One rule over a code table made large counts partial

- **Found by:** a model testing the fixes of answers and tools.
- **How it showed:** `COUNT(*)` over 300,051 records gave 250,000 as `partial`. It was `complete` at 170d5c1c.
- **Cause:** [The fix for code rows](code-rule-rows.md) turned off counting at the peers for each plan with such a rule.
- **Fix:** Peers count again. The coordinator adds the code rows of links and of peers that sent no count, and fetches all rows only if those could overlap. A first attempt missed that a link's code row can join another peer's record; random queries on real peers showed it.
- **Test:** `CodeRuleTest.peersCountMoreRecordsThanTheRowLimitBesideCodeRows` and `recordThatAPeerHasCountedIsNotCountedAgainAsACodeRow`.
- **Script:** `count_beside_code_rule_is_partial.py` exits with 0, with and without `--control`.
- **Cost:** None.
