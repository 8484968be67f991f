# An error repeated the password of a malformed JDBC URL

- **Found by:** a model testing the clients.
- **How it showed:** `GET /v1/layout/status` gave it to a personal token, and the log had it.
- **Cause:** The drivers' messages and log records quote the URL, and the endpoint passed database errors to every token.
- **Fix:** The URL is validated before connecting, with a message of our own. The PostgreSQL driver's warnings are off. Only the admin token gets the cause of a failed scan.
- **Test:** `DatabaseUrlTest`, `LayoutRoutesTest`.
- **Script:** `clients/layout_status_shows_database_password.py` exits with 0, with and without `--control`.
- **Cost:** None.
