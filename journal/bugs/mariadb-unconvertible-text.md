# MariaDB text without a Unicode equivalent read as `?`

- **Found by:** a model testing the connectors.
- **How it showed:** Two names both read as `M?ller`, and `status` counted no lost value.
- **Cause:** The conversion had no validity test.
- **Fix:** Text is invalid if the conversion adds a `?` or U+FFFD, or if the bytes sent are not UTF-8.
- **Test:** `ServerSchemaTest.readsTextThatTheServerCannotConvertAsNull`.
- **Script:** `connectors/mariadb_invalid_text_is_altered.py` exits with 0, with and without `--control`.
- **Cost:** One more conversion at the server for each value that is not stored in Unicode.
