# A leaving voter chose a replacement with a full disk

- **Found by.** A model testing the core, as a lead.
- **Symptom.** The leave failed after 31 s with `outcome_unknown`. `peer list` showed three voters, of which one voted.
- **Cause.** The leader saved the role without asking for free space. That member could store no log, and used up the deadline of the next candidate.
- **Fix.** The leader refuses the voter role for a member without space, so the leave takes the next candidate at once. A member of 0.2.0 cannot be asked, and a disk can still fill up after the check; revoke that role.
- **Test.** `VoterProcessTest.leavingVoterIsReplacedByNoMemberWithAFullDisk`.
- **Script.** `full_replacement_stays_learner.py`, on a full tmpfs, exits with 1 before the fix, and with 0 after it.
- **Cost.** A new message, `registry_disk_space`, and one round trip for each grant. Not timed.
