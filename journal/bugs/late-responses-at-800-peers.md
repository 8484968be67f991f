# A few responses are late when 800 peers share one machine (open)

- **Found by:** the checker of the independent workload, `peak` at 400 queries a second from a cold start, with live members. It allows 250 ms beyond the timeout of 2 s.
- **Method:** `tcpdump` on the HTTP ports gave the time from each request's first packet to that of its response. The checker's own time also includes the load generator's wait for a core.

| Commit | Machine | Load | Responses | Late for the checker | Late in the capture | Refused after the first minute |
| --- | --- | --- | --- | --- | --- | --- |
| `170d5c1c` | Idle host, three runs | 120 s | 47,850 each | 279, 36, 48 | | |
| `2d7b8694` | The same, alternating | 120 s | 47,850 each | 3, 1, 1 | | |
| `170d5c1c` | Idle host, three later runs | 120 s | 47,850 each | 31, 17, 19 | | 0.01% at most |
| `8a075fa6` | The same, alternating | 120 s | 47,850 each | 8, 8, 17 | | 0.01% |
| `170d5c1c` | Slower host, three runs | 120 s | 47,850 each | 48, 44, 45; 2 missing | | 2.1%, 14%, 0.08% |
| `71a6e048` | The same, alternating | 120 s | About 47,850 each | 70, 6, 13 | | 16%, 19%, 6.7% |
| `170d5c1c` | Host that was busy at first, three runs | 120 s | 47,850 each | 47, 57, 19; 4 missing | | 10%, 0.01%, 0.01% |
| `ca8d72af` | The same, alternating | 120 s | About 47,850 each | 9, 5, 5 | | 59%, 0.4%, 0.01% |
| `2801c5a5` | Shared host, up to 2% stolen | 100 s | 39,726 | 81 | | 31% |
| `5bf675f6` | Shared host, up to 25% stolen; with safepoint logs | 100 s | 39,768 | 20 | 5 | 56% |
| `8a075fa6` | Shared host, up to 9% stolen; all rows | 960 s | 387,663 | 17 | 4 | 15% |

With snapshot members, two mirrors each and no commits, in alternating runs of 120 s on an idle host:

| Commit | Late of 47,670 | Refused after the first minute | CPU a query, ms |
| --- | --- | --- | --- |
| `170d5c1c` | 31, 54, 24 | 0.9%, 0, 0.01% | 49, 39, 36 |
| `d6678de5` | 1, 0, 1 | 79%, 2.6%, 8.7%; see [the hedges](forced-hedges-sustain-overload.md) | 57, 61, 71 |
| `170d5c1c` | 27, 15, 92 | 0.2%, 0.01%, 0 | 47, 38, 42 |
| `8dbb5341` | 0, 0, 0 | 0.01% each | 53, 48, 47 |

The rest concerns live members.

- **Where the time went:** Of the 37 late responses with a capture, 28 left the peer within the limit. The load generator wrote the request up to 0.5 s late, or read the response late.
  Of the other nine, eight came from the first 4 s, and one from a coordinator after 504 s. In the one run that sampled it, up to 1,400 threads were runnable on 32 cores in those first seconds.
- **One traced case:** The timer of a peer's first query was due after 1.75 s. The failure was logged 0.30 s later, and the response left after another 0.29 s.
  On an idle machine, that first timeout takes 7 to 9 ms of CPU time on three threads, and loads seven classes. The coordinators' late responses were not traced further.
- **Not built:** Running one timeout in memory at the start would save little: only three of those classes load before the response, and the rest for the log line after it.
  A larger reserve on a cold peer would take time from queries just when they are slowest.
- **Cost of other fixes:** `8a075fa6` needs 2 to 9 ms more CPU time a query than 0.2.0, and `2d7b8694` needed 1 to 7 ms more in its own comparison. [The timer for stalls](later-data-hides-socket-wait.md) takes
  about 2 ms a second in each peer, which would be 4 ms a query here. Whether it causes the higher count of late responses since `2d7b8694` is unknown.
  `71a6e048` needed 71, 72 and 69 ms against 61, 69 and 58, and `ca8d72af` 58, 62 and 56 ms against 65, 56 and 48; its first run refused most queries. Those twelve runs had no packet capture.
- **Script:** `deadlines/known_k4_k5_cold_start_answers_late.py` passes on an idle machine. Beside other work, one of its three rounds had 7 late responses of 3,200, the longest 2,513 ms.
- **Test:** None; it needs a saturated machine.
- **The project's own generator:** One [overloaded run](../runs-of-0.2.0.md#overload) of `35b7f5bd` had one late response of 47,929, by 18 ms beyond the 250. It had no packet capture.
