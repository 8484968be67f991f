# `Expect: 100-continue` restarted a short timeout

- **Found by:** the history checker, and a model testing deadlines.
- **How it showed:** After a pause of 650 ms, a query with a timeout of 990 ms took 1.4 s.
- **Cause:** The wait for `100 Continue` counted as upload, which a timeout below a second omits.
- **Fix:** The upload starts when `100 Continue` is written.
- **Test:** `HttpServerTest.waitForContinueCountsAsAgeAndNotAsUpload`.
- **Script:** `deadlines/known_k35_expect_continue_restarts_timeout.py` exits with 0, with and without `--control`.
- **Cost:** None.

A pipelined request [had the same effect](later-data-hides-socket-wait.md).
