# A lack of file descriptors ended a member with a WAL database

- **Found by:** a model testing the handler of dead threads.
- **How it showed:** At `RLIMIT_NOFILE`, a peer exited with a `StackOverflowError` as soon as the member's program wrote to its SQLite file.
- **Cause:** `SqliteFileWatch` took every failure to open a readable `-shm` file for a race with its deletion, and retried without a bound.
- **Fix:** It retries 16 times, and then reports the I/O error.
- **Test:** `WalVersionTest.indexThatCannotBeOpenedIsAnIoError`.
- **Script:** `sweep_resource_limits.py NOFILE a` exits with 0.
- **Cost:** None.
