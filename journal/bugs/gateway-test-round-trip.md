# A gateway test failed on a busy machine

- **Found by:** CI, in `GatewayTest.attemptThroughTheSecondGatewayToAPausedMemberEndsEarly`: "it was silent for 1050 ms", against a limit of 999 ms.
- **Cause:** The test assumed that a slow machine cannot raise the count. But the attempt gets 225 ms plus 12 round trips to the gateway, and without epoll the round trip is measured on the event loop.
  A stall of about 68 ms there gives 1,050 ms. The longer wait is intended, so the test was wrong.
- **Fix:** The error names the measured round trip, and the test subtracts 12 of them before it applies the same limit. With a round trip under 1 ms, nothing changes.
- **Test:** The same one. It still fails if the shorter limit is removed.
- **Script:** None.
- **Cost:** None.
