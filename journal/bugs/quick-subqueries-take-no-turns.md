# A member served quick subqueries first in, first out

- **Found by:** `bench/token-shares.js`.
- **How it showed:** A token with five times the connections got 1.3 to 1.8 times the answers.
- **Cause:** Only the queues for slow subqueries knew the clients.
- **Fix:** `BatchQueue` splits a batch into its tasks if it finds a backlog and several clients are involved, and the clients take turns. A wait of over 2 s refuses only that client, unless several have one.
- **Test:** `EvaluationLimitsTest.clientsTakeTurnsWithQuickSubqueries` and `clientsOfOneBatchTakeTurnsBehindABacklog`.
- **Real processes:** At a member with `busy_percent: 2`, tokens with 100, 20 and 4 connections got 151, 111 and 88 complete answers in 12 s, and 445, 74 and 16 before. That is the last of three rounds of `bench/token-shares.js`, on a shared machine.
- **Cost:** Behind a backlog of several clients, each task has its own reply, and on SQLite its own transaction. That member completed 350 queries instead of 535, and with one token 535 instead of 598.

A turn for a client's whole part of a batch was tried first. It left the shares at 157, 59 and 26 in 6 s.
