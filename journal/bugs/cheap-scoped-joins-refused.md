# A network-scoped mapping was refused although queries could follow it

- **Found by.** A model testing the refusal of costly network-scoped mappings.
- **Symptom.** A mapping with 34 joins, whose tables two members fill, was refused once 33 other members gave its source any rows. Loaded by `cluster up`, the same text gave `complete` answers.
- **Cause.** `DerivedGoalCounter` counted all root goals. The planner's limit of 32 counts only those that ask over 32 members.
- **Fix.** The counter leaves out the goals that reach few peers, in proportion to the part of the network that it searches, and refuses only once one goal has proved large, or past the limit of 256.
- **Test.** `ScopeCostCheckTest.acceptsManyJoinsThatAskFewMembers` fails without the fix.
- **Script.** `cheap_scoped_join_is_refused.py` exits with 0.
- **Cost.** A refusal needs at least one more search. One large goal among over 32 that are not searched yet still refuses the save.
