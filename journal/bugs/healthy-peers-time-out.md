# One slow peer made all peers of a round time out

- **Found by:** the history checker and the benchmarks, as timeouts without a cause. A model found this cause in the code.
- **How it showed:** Answers listed healthy peers as `timeout`, some of them all 24. That those recorded answers had this cause is not shown.
- **Cause:** If the coordinator's event loop was 20 ms late when the peers' time ended, `Execution` dropped the results that had already arrived.
- **Fix:** The query's thread takes those results from the `ResultCollector` itself. A cold member's subqueries also [no longer delay its pongs](blocked-event-loop.md).
- **Test:** `RowFetchTest.eventLoopThatIsBusyAtTheDeadlineCostsNoResultThatHasArrived`.
- **Script:** None.
- **Cost:** One uncontended lock for each result.

A peer whose event loop got no CPU for the silence limit [was another cause](brief-silence-in-long-query.md).

A relay that returns from a partition suspects its peers until its next connection attempt, for up to 1 s. That is the documented limit, and was not changed.
