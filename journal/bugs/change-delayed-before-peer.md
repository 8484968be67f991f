# A change that waited in a proxy undid a later one

- **Found by.** A model reading the fix of [delayed changes](delayed-change.md).
- **Symptom.** A proxy answered `mapping delete` with 504 and delivered it after a later save, which it deleted. `mapping apply` and `peer token revoke` did the same.
  A request in a paused peer's socket, whose client had closed it, undid nothing in 40 rounds: the peer read the FIN before it had a token. Only timing ensured that.
- **Cause.** The peer got the fencing token when the request reached it, which can be after the client has given up.
- **Fix.** Between getting a token and using it, `ChangeSender` checks that the caller still waits (`Deadline.confirmCaller`). The token is then lower than that of every change
  that starts after the caller has given up, without any clock. Our clients send `Confirm-Change`, and answer each check with a request (`ClientConfirmations`). For other
  clients the peer asks the kernel whether the connection is open, and counts the 30 s from the request's arrival. `LocalFence` orders tokens, accepted layouts and publishes alike.
  `mapping apply` skips unchanged files, so it first sends an empty change, which voids its peer's earlier tokens for all mappings.
  A token that the client fetches and sends was rejected: an election voids it, and a repeated HTTP request would redo the first steps of a leave, or make another invitation.
- **What no fix can cover.** A client that sends one request and nothing else, through a proxy that keeps it. Run 1: the client sends `DELETE`, gives up, and saves the mapping;
  then the proxy delivers the `DELETE`. Run 2: the client saves the mapping, then sends the same `DELETE`. Each peer receives the same bytes at the same times, on open connections.
  The documents of 0.2.0 require the deletion in run 2, so it happens in run 1. Only refusing such clients would prevent that. `If-Match` protects them, unless the later change made no version.
- **Test.** `DelayedRequestTest` delays each request of a command in turn, and `DelayedChangeTest.silentCallerNeitherSavesNorBlocksALaterEdit` a confirmation. They fail without the check.
  `delayedRequestOfAPlainClientKeepsALaterSave` is run 1, and is expected to fail. `TcpStateTest` covers the question to the kernel, but no test covers its use for a change.
- **Script.** `registry/change_delayed_before_peer.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** One more HTTP request for each attempt of a change; not timed. A silent client delays its peer's next change of that mapping by 1 s. `mapping apply` needs a leader and the admin token even if nothing differs.
