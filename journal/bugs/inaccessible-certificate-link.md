# A certificate behind an inaccessible link was ignored without a log line

- **Found by:** a model testing the operator's tools.
- **How it showed:** `https-chain.pem` linked into a directory that the peer's user could not enter. The peer served its generated certificate silently.
- **Cause:** `Files.exists` is false for such a link.
- **Fix:** The start logs a warning.
- **Test:** `RenewableTlsContextTest.linkToAnInaccessibleCertificateIsLogged`, and the script `unreadable_certificate_is_ignored_silently.py`.
- **Cost:** None.
