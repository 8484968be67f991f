# Overload gave `deadline_exceeded` instead of 429

- **Found by:** a model attacking earlier fixes.
- **How it showed:** Four peers on one core got 400 queries a second with a timeout of 500 ms. Of 6,000, 5,352 got `deadline_exceeded`, 504 got 429 and 134 were complete.
- **Cause:** The coordinator's limits aim at a latency of 500 ms or more, so it admitted queries that then missed a short timeout. Only a refusal made the asking peer back off.
- **Fix:** From the eighth missed deadline in a second, with at least 16 queries in progress, a miss is a refusal: it gets 429 and starts the backoff. Queries that started with under 100 ms do not count.
- **Test:** `QueryRouterTest.manyConcurrentMissesOfTheDeadlineAreAnOverload`.
- **Real processes:** 81 got `deadline_exceeded`, 4,051 got 429 and 1,854 were complete. With a timeout of 2 s, 27 got `deadline_exceeded` instead of 576. These are single runs on a shared machine.
- **Cost:** A query that is too heavy for its timeout gets 429 too while others miss theirs. An asking peer with few queries still reports each miss as such.
