# One HTTP client locked out the others

- **Found by:** a model testing the clients.
- **How it showed:** Nine stalled uploads gave all tokens 429, and 8,300 idle connections kept them from connecting. A token could also fill the workers' queue, so that its revocation got 429.
- **Cause:** The memory for bodies, the connections and the workers were first come, first served.
- **Fix:** `ClientQuota` gives a client three quarters of what the others leave, and a token is checked for each part of its body. At the limit, `ConnectionTable` closes a connection without a token, or one of the client with the most. The admin token has its own workers.
- **Test:** `HttpServerTest.bodiesOfOneTokenLeaveMemoryForOthers`, `connectionsWithoutATokenDisplaceNoTokenHolder`, `connectionsOfOneTokenLockOutNoOtherToken` and `queryTokenCannotOccupyTheWorkersOfTheAdminToken`.
- **Script:** `clients/stalled_uploads_block_other_tokens.py` and `clients/anonymous_connections_lock_out_tokens.py`: exit status 0, with and without `--control`.
- **Cost:** Bodies can take 43 MiB in all, instead of 32.
- **Left:** Query tokens still share the workers of `/metrics` and `/v1/drafts`.
