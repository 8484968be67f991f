# The loss of one gateway cost a query both its attempts

- **Found by:** `NetworkGrowthTest`, once in a full CI run. Just after the founder was killed, a query got 503 "the query's coordinator exited or fell silent".
- **Cause:** A query is sent again only once after a lost attempt. The asking peer reached two coordinators through one gateway, and the resend entered a tunnel whose end it had not yet noticed.
  A sole coordinator behind that gateway counted as failed, although another gateway reached it.
- **Tried:** A wait of up to 250 ms before the resend. That helps only if the tunnel's end arrives by itself, which it does not if the gateway is paused or loses power.
- **Fix:** The resend follows a reply on the connection that it takes (`Transport.verifyConnection`), which replaces a dead one. That request carries no query, so it may be repeated. A lost attempt no longer excludes its coordinator.
- **Test:** `QueryRouterTest.lostGatewayCostsAQueryOnlyOneAttempt`. All four cases failed with the wait.
- **Real processes:** Two members without an inbound port queried two coordinators while their two gateways were lost in turn.

  | Fault | Queries with that 503 before | After |
  | --- | --- | --- |
  | 8 kills, 12 clients | 6, without the wait | 0 |
  | 4 pauses, 2 clients | 8, with the wait | 0 |

- **Cost:** One round trip after a lost attempt. The slowest query took 0.18 s at a kill, and 1.6 s at a pause.
