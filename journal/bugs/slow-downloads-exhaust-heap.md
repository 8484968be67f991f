# Slow downloads ended the asking peer

- **Found by:** a model testing the clients.
- **How it showed:** The 27th slow download of a 19 MB answer gave `OutOfMemoryError`.
- **Cause:** Unsent responses counted only on connections without a token, and only above 64 KiB.
- **Fix:** Every response over 256 bytes is charged to its client's `ClientQuota`, pipelined ones too. The response to a change is counted but never refused.
- **Test:** `HttpServerTest.boundsUnreadResponsesOfOneTokenAndServesOthers`.
- **Script:** `clients/slow_downloads_crash_asking_peer.py`: exit status 0, with and without `--control`.
- **Cost:** With a heap of 512 MB, one token's sixth concurrent download of 19 MB gets 429.
