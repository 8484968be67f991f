# A member served quick subqueries first in, first out

- **Found by:** `bench/token-shares.js`.
- **How it showed:** A token with five times the connections got 1.3 to 1.8 times the answers.
- **Cause:** Only the queues for slow subqueries knew the clients.
- **Fix:** `BatchQueue` splits a batch that finds others waiting by client, and the clients take turns. A wait of over 2 s refuses only that client, unless several have one.
- **Test:** `EvaluationLimitsTest.clientsTakeTurnsWithQuickSubqueries` and `clientsOfOneBatchTakeTurnsBehindABacklog`.
- **Real processes:** The shares were not measured again.
- **Cost:** Behind a backlog, each client's part of a batch has its own reply, and on SQLite its own transaction. Not timed.
