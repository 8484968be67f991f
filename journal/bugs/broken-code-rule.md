# A broken rule into a code table gave a complete answer

- **Found by:** a model testing mappings.
- **How it showed:** Its source was `excluded`, although it stored a match.
- **Cause:** Only rules in force made a code table variable, so the goal was dropped before it reached the broken mapping.
- **Fix:** Broken rules do so too.
- **Test:** `CodeRuleTest.sourceOfABrokenRuleForACodeTableIsUnreached`.
- **Script:** `mappings/broken_code_rule_reported_as_excluded.py` exits with 0, with and without `--control`.
- **Cost:** None.
