# A cold peer accepted more connections than it could refuse in time

- **Found by:** the history checker, the runs of 800 peers, and a model testing deadlines.
- **How it showed:** On a core shared with three busy processes, 9,191 of 9,600 responses were late, up to 12.6 s for a timeout of 2 s. The machine was 1 to 2% idle.
- **Cause:** Plain HTTP accepted 1,024 connections in one pass of its only event loop, and HTTPS served connections that had waited for 2 s. Slow responses made the client open more.
- **Fix:** `HandshakeLimit` applies to both. It admits 16 connections a poll, or 2 while they wait 50 ms, and refuses a lasting backlog. Hosts with one or two cores get four HTTP threads for plain HTTP too. One request runs in memory before the port opens.
- **Test:** `HttpServerTest.backlogOfConnectionsAtASlowEventLoopGets429` and `HandshakeLimitTest`. Its test of a lasting backlog now first sends the 16 connections that are always served, and so does its test of the end of refusals.
- **Script:** `deadlines/known_k4_k5_cold_start_answers_late.py` exits with 0, also with `--https` and with `--control`. The longest waits were 1,905 and 2,133 ms, on a machine that was 6 to 62% idle. With at most 1% idle, plain HTTP had no late response either.
- **Cost:** A burst of new connections gets 429 or is closed earlier. A small host has three more threads.

With only 16 connections a poll and the refusals, 100 responses of 9,600 were still late, and 11 with HTTPS. The runs of 800 peers were not repeated. The PostgreSQL port accepts one connection a poll, and was left as it is.
