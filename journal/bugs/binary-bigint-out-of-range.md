# A key above 2^63 was an internal error on the PostgreSQL port

- **Found by:** a model testing the fixes of the connectors.
- **How it showed:** A client that asked for the binary format got `XX000`.
- **Cause:** The binary format of `bigint` cannot hold the value.
- **Fix:** The client gets `22003`, with the remedy of a cast to text. The column's type is announced before its rows are known, so it cannot depend on them.
- **Test:** `PostgresServerTest.binaryIntegerAbove63BitsIsOutOfRange`.
- **Script:** `unsigned_key_in_binary_format.py` exits with 0.
- **Cost:** None.
