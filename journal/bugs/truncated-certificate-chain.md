# A truncated chain replaced the working certificate

- **Found by:** a model testing the operator's tools.
- **How it showed:** Clients lacked the intermediate certificate.
- **Cause:** Netty skips an unfinished PEM block.
- **Fix:** Such a file is refused, so the earlier certificate stays.
- **Test:** `PeerTest.servesItsDescribedRoutesOverTlsOffLoopback`.
- **Script:** `truncated_chain_replaces_certificate.py` exits with 0, with and without `--control`.
- **Cost:** None.
