# Repeating `$1` ended the asking peer

- **Found by:** a model testing the clients.
- **How it showed:** 6,000 uses of a value of 400 kB gave `OutOfMemoryError`.
- **Cause:** The value was serialized for each use, without a limit or a charge.
- **Fix:** Bind charges all uses to the connection's memory, and refuses more than the 4 MiB of an HTTP body.
- **Test:** `PostgresServerTest.repeatedParameterCountsForEachUse`.
- **Script:** `clients/repeated_parameter_crashes_peer.py`: exit status 0, with and without `--control`.
- **Cost:** Such a statement gets `54000`.
