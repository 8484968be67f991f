# A filter switched off the check for a wrong default

- **Found by.** A model testing [the checks of defaults](wrong-defaults.md).
- **Symptom.** An `ONLY` rule copied `language` under `WHERE language <> 'und'`, beside a relay rule without that column. The save passed, and a French letter matched `language = 'de'`.
- **Cause.** `DefaultCheck` took any condition on the column to leave only the default.
- **Fix.** For a copied column, only an equality with the default does. A computed output with a filter still passes.
- **Test.** `AdviceTest.refusesARelayRuleUnlessTheOtherRuleAdmitsOnlyTheDefault`.
- **Script.** `filter_hides_wrong_default.py`.
- **Cost.** A flag that both rules test with `<> 1` must be tested with `= 0`, or be listed in both.
