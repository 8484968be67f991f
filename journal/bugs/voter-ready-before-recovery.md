# A rolling restart stopped the network while one voter was silent

- **Found by.** A model testing the operator's tools.
- **Symptom.** With one of five voters paused, the operator restarted one voter at a time and waited for `/ready`. At the second restart only two voters ran, and the restarted ones waited for the fifth for good.
- **Cause.** Readiness ignored the peer's own replica, whose recovery waits 2 s for a silent member.
- **Fix.** A starting voter stays in the phase `waiting_for_registry` until its replica confirms.
- **Test.** `VoterRestartTest`.
- **Script.** `rolling_restart_loses_majority.py`.
- **Cost.** A voter is ready later, and not at all while it cannot recover its log.
