# Four leaves stopped all changes while a voter was down

- **Found by.** A model testing the registry.
- **Symptom.** With a minority of the voters down, departed members stayed witnesses. After the fourth leave, no voter could write.
- **Cause.** A change of witnesses required the quorum of voters that stands in for witnesses, which is more than a majority.
- **Fix.** It requires a majority. Readers find the new group through the old one, which still stores the joint mark. A voter also replaces departed witnesses at its next flush, since quick leaves outran the periodic refresh.
- **Test.** `WitnessTest.bareMajorityReplacesWitnessesThatLeave`.
- **Script.** `registry/witnesses_not_replaced_while_voter_down.py` exits with 0, also with `--control` and `--five-voters`.
- **Cost.** Three more mark writes in the flush that follows the leave of a witness.
