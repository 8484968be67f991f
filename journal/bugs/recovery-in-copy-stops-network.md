# `peer recover` in a copy of a voter stopped the running network

- **Found by.** A model testing the operator's tools.
- **Symptom.** `peer recover --accept-data-loss` in a backup from 0.2.0 at another path, or on a clone with another port, succeeded. The running voters retired their logs, and every query got 503.
- **Cause.** The command checked only the file `location`, and asked no running voter.
- **Fix.** It refuses a changed address until `location` is deleted, as `peer run` does. `RunningVoterCheck` also refuses it if another process answers at the voter's newest address,
  or if [other voters run](failed-fence-strands-members.md). A recovery on a new machine needs only the deletion of `location`, as before.
- **Test.** `RunningVoterTest.recoveryInACopyIsRefusedWhileTheOriginalRuns`, and `AddressCommandTest.recoveryAtAnotherAddressNeedsTheDeletionOfTheLocationFile` on real processes.
- **Script.** `recover_on_copy_stops_running_network.py`, also with `--clone`.
- **Cost.** The command waits for the timeouts of members and voters that do not answer. Not timed.
