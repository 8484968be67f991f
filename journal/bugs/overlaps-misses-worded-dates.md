# `OVERLAPS` missed `Herbst 1925` and `[1542,1545]`

- **Found by.** A model reviewing the known issues.
- **Symptom.** Such values read as NULL, in `complete` answers: 8 dates of a real list of photographs, and 44 of a letter edition.
- **Cause.** The parser knew only numeric spellings.
- **Fix.** `WordedPeriodParser` reads the names of months and seasons, `before` and `after`, brackets, sets and `1905/06`. It runs only where the numeric parser fails, so no earlier reading changes. A set becomes its hull: an extra hit is visible, and a missing one is not. The import reads a cataloguer's `1905-06` in EAD or MARC as two years.
- **Test.** `DatePeriodTest.normalizesEachSpelling` fails without the fix. It used to require that a set is unread. `PeriodsTest` compares the reference evaluator's own parser on random spellings.
- **Cost.** `OVERLAPS(x, '1543')` finds `[1542,1545]`. A text with a digit that is no period takes up to five more pattern matches. Not timed.
- **Upgrade.** `PERIOD_REVISION` was not raised. Last time that made 87% of the queries of two generated networks `partial` until their last member was upgraded. So a member misses these spellings, as before, until it is upgraded and has published, and the changelog says so.
- **Open.** No list of spellings is complete, so `Easter 1925` is still missed. `05.06.1793` was left out, because drafts would then convert such columns through periods, which older members cannot read. A stored `1905-06` stays June, since that is the canonical spelling of the month, which snapshots and messages hold.
