# A lost first pong cut a link for hours

- **Found by:** the independent history check of `ca8d72af`, seed 904. After 17 s of random TCP resets, one coordinator listed a healthy member as `timeout` for the remaining 60 s of the run.
- **Cause:** A connection counts as established at its first pong, but the handshake's timeout ended with TLS. If the other end's socket was reset between the two, and this end was not told, nothing was
  ever sent on the half-open socket. The peer stayed suspected until TCP keepalive, by default after two hours. Release 0.2.0 has the same code.
- **Fix:** The timeout of 10 s includes the first pong.
- **Test:** `NettyTransportTest.connectionWithoutAFirstPongIsReplaced`.
- **Script:** `run_load.sh BUILD 904 240 reset_connections,reset_connections`. With seeds 904, 914 and 924, two runs never recovered before the fix, and the third once took 52 s.
  With it, all 47 faults ended within 8 s. A model testing the fix with a proxy that drops the pong saw recoveries after 10.2 to 10.6 s, also through a gateway and to a peer of 0.2.0.
- **Cost:** None measured. Such a link is still unusable for up to 10 s.
