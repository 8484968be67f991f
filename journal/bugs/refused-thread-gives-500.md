# Blocking routes answered 500 while threads were refused

- **Found by:** a model attacking earlier fixes.
- **How it showed:** `internal_error` instead of 429.
- **Cause:** `Routes` did not catch the `OutOfMemoryError` of `Thread.start`.
- **Fix:** It answers `overloaded`, and makes sure that a refused request does not run later.
- **Test:** `HttpServerTest.blockingRouteGets429WhileThreadsAreRefused`.
- **Real processes:** Not reproduced: the peers ran as root, to which `RLIMIT_NPROC` does not apply.
- **Cost:** Not timed.
