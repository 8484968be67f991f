# A public search answered for another value

- **Found by:** a model testing the clients.
- **How it showed:** `param=Goethe;%20Schiller` found `Goethe`, and a raw `Müller` nothing.
- **Cause:** Netty's decoder splits at semicolons, reads raw bytes as Latin-1, and replaces invalid UTF-8.
- **Fix:** A semicolon is an ordinary character, and the URL is strict UTF-8.
- **Test:** `HttpServerTest.readsQueryParametersAsUtf8AndKeepsSemicolons`.
- **Script:** `clients/public_search_misreads_parameter.py`: exit status 0, with and without `--control`.
- **Cost:** A URL in Latin-1 gets 400.
