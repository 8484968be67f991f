# Hedges prolonged the congestion of all relays

- **Found by:** a model testing the changes to hedging. Release 0.2.0 has it too.
- **How it showed:** Two relays had uplinks of 8 Mbit/s, half used. During a burst of four times the load for 10 s, a query caused up to 11 subqueries instead of 6.
  Answers stayed `partial` for about 23 and 30 s after it.
- **Cause:** Among backlogged relays, one replies to a call last. It counted as the one silent relay, so its subqueries joined another's backlog too.
- **Fix:** A relay that has replied to any call within 300 ms is not hedged while the median round trip of two or more relays exceeds 200 ms.
- **Test:** `DispatcherTest.congestedRelaysGetNoSecondCopyOfASubquery` and `RelayLatenciesTest.relayIsCongestedOnlyWhileItRepliesAndMostAreLate`.
- **Real processes:** In two runs, the burst caused no additional subquery, and answers were `complete` again about 6 s after it. Some hedges remain while one relay recovers before the other.
- **Cost:** If most relays are over 200 ms away, calls wait for one that replies late until it counts as slow. Not timed.
