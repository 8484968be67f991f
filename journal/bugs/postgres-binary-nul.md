# NUL differed between the text and the binary format

- **Found by:** a model testing the clients.
- **How it showed:** The binary format kept a NUL character.
- **Cause:** It had its own encoder.
- **Fix:** Both use `MessageWriter.encodeText`.
- **Test:** `PostgresServerTest.binaryTextHasNoNul`.
- **Script:** `clients/postgres_binary_text_keeps_nul.py`: exit status 0, with and without `--control`.
- **Cost:** None.
