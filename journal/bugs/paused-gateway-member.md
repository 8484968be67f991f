# A paused member behind two gateways delayed queries by 2 s

- **Found by:** a model testing the operator's tools.
- **How it showed:** 2.04 s, against 0.46 s with an inbound port.
- **Cause:** The attempt through the second gateway got the whole silence limit of a new connection.
- **Fix:** If the first gateway still answers, callers wait for that attempt for only 225 ms plus 12 round trips.
- **Test:** `GatewayTest.attemptThroughTheSecondGatewayToAPausedMemberEndsEarly`.
- **Script:** `operations/paused_gateway_member_delays_queries.py` exits with 0, with and without `--control`. It measured 0.79 s.
- **Cost:** If only the link between a gateway and its member fails, and the next tunnel is slower than that, the queries in flight lack that member.
