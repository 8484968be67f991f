# The peer killed a connection of the member's application

- **Found by:** a model testing the connectors.
- **How it showed:** After a restart of the server, a connection with the same account lost its transaction.
- **Cause:** The driver's cancel and abort send `KILL` for an id that the server may have reused.
- **Fix:** `KILL QUERY` is sent only if the id still has our address and port. An abort only closes the socket.
- **Test:** `ServerConnectionTest.cancellationSparesAConnectionThatReusesTheId`.
- **Script:** `connectors/mariadb_cancel_kills_application_connection.py` exits with 0, with and without `--control`.
- **Cost:** One more statement for each cancellation.
