# Busy PostgreSQL sessions occupied all carrier threads

- **Found by:** a model reading the fix of [refused carriers](refused-carrier-thread.md).
- **How it showed:** Beside eight sessions that sent statements of 200 kB, another session's `SHOW` took up to 798 ms.
- **Cause:** Sessions computed on virtual threads, which the JDK does not preempt. Mapping samples and repeated subqueries need the same four carriers.
- **Fix:** A session waits on its virtual thread, and handles each message on a pooled platform thread. If that is refused, it handles the message itself.
- **Test:** `PostgresServerTest.statementOccupiesNoCarrierThread`.
- **Real processes:** The longest `SHOW` took 169 ms. These are single runs on a saturated machine.
- **Cost:** A prepared statement of five messages took 0.64 ms instead of 0.44 ms. Each running statement has a platform thread.
