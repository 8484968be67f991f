# Subqueries blocked the event loop and its timers

- **Found by:** a model testing deadlines.
- **How it showed:** A word search in long texts, or a stalled read of an SQLite file, made all queries of that peer seconds late.
- **Cause:** Subqueries on files of up to 256 MiB ran on the transport's event loop. That loop has the only timer of a forwarded query, answers pings, and carries the peer's roles.
- **Fix:** A forwarded query also has a timer on another thread. That alone gave timely refusals, also for 27 of another client's 30 lookups. So no subquery runs on the event loop any more.
- **Test:** `QueryRouterTest.forwardedQueryEndsByItsDeadlineWhileTheEventLoopIsBlocked` and `DatabaseEvaluatorTest.noSubqueryIsEvaluatedInTheCallersThread`. The latter replaces `InlineBudgetTest` and two tests that only limited such evaluation.
- **Script:** `deadlines/word_search_blocks_deadline_timer.py` and `slow_disk_blocks_deadline_timer.py` exit with 0, with and without `--control`.
- **Cost:** Two more thread wake-ups for each batch that reads a small file. Three alternating runs of `bench/run 100 23 --warm-up 30 --duration 15` on 32 cores took 47.8 to 51.5 ms of CPU a query before, and 48.8 to 51.0 ms after. Both builds were overloaded, so latency was not compared.

The HTTPS event loops read the certificate files under a lock. `RenewableTlsContextTest` reproduced that hang with a named pipe. Another thread now reads them, and one connection a second waits up to 50 ms for it.

A summary check still reads the attributes of an SQLite file on the event loop. By the code, a disk that stalls those makes the peer look paused, and its own queries get a timely 503. That was not run.
