# One exit of a gateway could cost a query both its attempts

- **Found by:** `NetworkGrowthTest`, once in a full CI run. Just after the founder was killed, a query got 503 "the query's coordinator exited or fell silent".
- **Cause:** From reading, not reproduced. A query is sent again only once after a lost attempt. The founder is a coordinator and a gateway, so the immediate resend could enter a tunnel
  through it whose end the asking peer had not yet noticed. A second coordinator that was silent under the load of CI would give the same error.
- **Fix:** If the asking peer or a coordinator has gateways, the resend waits for a sixteenth of the remaining time, at most 250 ms. This narrows the race, and keeps the limit of one resend.
- **Test:** None of its own, and no script.
- **Cost:** That wait, after a lost attempt only.
