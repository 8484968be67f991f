# A member that became a voter stalled its event loop

- **Found by:** `RecordedRunTest`, at a load average of about 160 on 32 cores.
- **How it showed:** 14 answers listed one running member with `timeout`. That history was not kept. In five repeats the queries
  right after that member's promotion took 250 to 500 ms, and a member that is silent for about 500 ms is given up.
- **Cause:** A log of loaded classes showed the event loop in protobuf's descriptors for 450 ms. The first watch loaded them, because
  the set of watches hashed its request. The map field of the voters' receipts needs them too.
- **Fix:** Watches are keyed by identity, and receipts are encoded and decoded on virtual threads.
- **Test:** None of its own. In one more run no event loop loaded the descriptors, and those queries took at most 151 ms.
