# `POST /v1/layout/accept` took 30 s without a majority

- **Found by.** A model testing the core, as a lead.
- **Symptom.** Other changes get 503 within 4 s.
- **Cause.** The request waited for the publisher, which retries without a limit.
- **Fix.** Every 2 s the request checks for a majority, and ends without one. The publisher goes on.
- **Test.** `SoleVoterCommandTest.acceptLayoutWithoutAMajorityFailsBeforeItsTimeout`.
- **Script.** `accept_without_majority_takes_long.py`: 30.0 s before the fix and 3.1 s after it, then also with a paused voter.
- **Cost.** None.
