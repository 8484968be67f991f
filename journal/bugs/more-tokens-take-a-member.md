# More tokens gave an asking peer a member's whole capacity

- **Found by:** a model attacking the [turns of quick subqueries](quick-subqueries-take-no-turns.md).
- **How it showed:** Two peers with 24 connections each queried a throttled member. The one with 24 tokens got 84 to 157 complete answers in 10 s, and the one with one token 0 to 25.
- **Cause:** `BatchQueue` gave each client a turn, whatever its peer, and refused the one client that had a backlog.
- **Fix:** It shares `AskerQueue` with the queues for slow subqueries: peers take turns, and then their clients. The backlog of one peer refuses no other.
- **Test:** `EvaluationLimitsTest.moreClientsGiveAnAskingPeerNoMoreTurns`.
- **Script:** `more_tokens_take_member.py` now gives 119 and 123.
- **Cost:** Not timed.
