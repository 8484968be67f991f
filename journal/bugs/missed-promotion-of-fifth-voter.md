# Four voters started without the changes that they had saved with a fifth

- **Found by:** an [exhaustive model](untested-mirror-faults.md#the-models) of successive voter changes.
- **How it showed:** In a network without witnesses, a fifth voter was added while one of the four was down and the disk of another became full. The other two and the new voter acknowledged the deletion of a mapping.
  Those two then returned with old disks while the new voter was down. The four started, and a `complete` answer had the deleted mapping's rows.
- **Cause:** A start without a leader needs all voters of the most advanced log. That log named the fifth as a learner, so nobody waited for it. Its promotion needs only two of the four, so two old disks can hide it.
- **Fix:** If that log has four voters, `StartRule` needs its learners too. Three of the four have stored the learner, so an intact disk names it.
  From five voters on, three earlier voters store each promotion. Under four, the promise of two disks does not apply.
- **Test:** `StartRuleTest.fourVotersWithoutWitnessesAlsoNeedTheirLearner` fails without the fix.
- **Script:** `missed_promotion_loses_change.py`, with five processes, failed twice before the fix and once on 0.2.0, and passed without the full disk.
  With the fix, the four refused queries in both runs, and had the deletion once the fifth started.
- **Cost:** If four voters without witnesses lose their majority during a grant, the new member must return too, as it must after its promotion. If it is gone for good, that takes `peer recover`. Not timed.
