# `statement_timeout` covered only the network query

- **Found by:** a model testing the deadlines.
- **How it showed:** Statements ended up to 1.4 s late with a paused voter, a paused peer or a large answer.
- **Cause:** The wait in the socket, the read of the layout, the parse and the encoding of rows had no deadline.
- **Fix:** One `StatementTimer` runs from the kernel's arrival time to the last row. It pauses while the client sends or reads nothing, so a slow download still finishes.
- **Test:** `PostgresServerTest.timeoutCoversTheLayoutReadAndCatalogQueries`, `timeoutCountsFromTheArrivalInTheKernel` and `timeoutCoversTheEncodingOfRows`.
- **Script:** `deadlines/postgres_timeout_omits_layout_read.py`, `postgres_timeout_omits_socket_wait.py` and `postgres_rows_are_encoded_after_timeout.py`: exit status 0, with and without `--control`.
- **Cost:** A tenth of a timeout of 1 s or more is kept for encoding. Rows that are not encoded in time end in `57014`, where they used to arrive late.
