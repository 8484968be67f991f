# Failure detection

## Problem

A paused peer keeps its sockets open, so it would cost every query its deadline. A timeout on the reply would instead
drop a live peer with a slow subquery.

| Option | Verdict |
| --- | --- |
| Heartbeats on every connection | Thousands of connections at several messages a second cost cores while idle. Not built. |
| **A ping only while a reply is owed** | Free while idle, and while replies flow. |

Silence is counted in 50 ms checks that the observer actually ran, so its own pause accuses nobody.

## Measured

20 processes, 2 relays, 400 queries/s, an evaluator that does no work, SIGSTOP for 2 s or SIGKILL; one run.

| Fault | Slowest query in flight | Later queries | Covered again |
| --- | --- | --- | --- |
| Peer paused | 613 ms | 17 ms | Within 0.25 s |
| Relay paused | 560 ms | 21 ms | Within 0.25 s |
| Peer killed | 25 ms | 21 ms | |
| Relay killed | 64 ms | 51 ms | |

Partitions and packet loss were not measured.

## The silence limit

200 peers with real databases on 32 reserved threads, commit 173af34, the mix at 400/s. One ordinary peer was paused for
8 s of a 15 s run; one run each.

| `peerquery.silenceLimitMillis` | p99 | Slowest query | Failed | Suspicions during the start and the first 45 s of load |
| --- | --- | --- | --- | --- |
| 150 | 79 ms | 262 ms | 0 | 504 |
| **450** | 439 ms | 587 ms | 0 | 406 |
| 60,000, which disables detection | The deadline | The deadline | 10% | 413 |

About 400 suspicions occur whatever the limit, probably of peers that have not started yet. A limit of 150 ms added about
100 while no peer was faulty, and none once the cluster was warm. The default stays, because a false suspicion drops a
live peer's rows, and real machines pause for longer than reserved cores.

## What went wrong

**A paused relay cost 1,048 ms.** Its own subquery failed over to another relay, which then detected the same silence
again. That subquery now goes directly, where the silence is already known.

**False suspicions fed an overload.** With 200 peers on 8 saturated cores, the logs had 846 suspicions of silence, all
false and all of coordinators. Askers that spill over to other coordinators each start a TLS handshake. A suspicion then
closed the connection and started another handshake, and askers that suspected every coordinator loaded the graph
themselves. Two changes followed, whose effect on that count was not measured:

- A suspicion fails the waiting requests, but lets a handshake finish, and keeps a connection without streams for 1 s.
- A server accepts few connections for each turn of its event loop, so that pongs pass a burst of handshakes. One was
  [too few](admission.md#askers-that-could-not-reconnect); it is now 16.

**One limit does not fit a cold or overloaded JVM.** A connection's first 2 s have a limit of 1.5 s. The limit also
grows by four times the delay of any late pong, and that allowance halves every 2 s. It was in place during the run
above and did not prevent it, probably because an asker that pings rarely has no samples.

A live peer whose event loop gets no CPU for the whole limit is still indistinguishable from a paused one.

## Flapping members

With three members cut off for 2 s in every 4, everyone's p99 was 4 s. The guess was the shared allowance. Ten transports in one process, three of them
paused in that rhythm, with a request to each every 10 ms, showed another cause. Two runs each:

| Build | Until the three have answered or failed: p99, slowest | A fourth peer that pauses once: slowest |
| --- | --- | --- |
| Before | 1,468 and 1,509 ms; 1,590 and 1,604 ms | 513, 510 ms |
| After | 454 and 447 ms; 561 and 498 ms | 490, 455 ms |

Each outage ended the connection, so each began within the next one's first 2 s, where the limit is 1.5 s. A peer with two outages in 30 s now loses that allowance.

The shared allowance did not rise in this test, but two ways to raise it were found by reading, and closed:

- A repeated SYN made the handshake's round trip look like 1 or 2 s, which entered the limit three times. The kernel's estimate is used now.
- A pong after an outage counted as load. Silences of a second or more, and all of a flapping peer's, no longer do.

Neither was measured, since pausing a thread loses no packet. Requiring a quarter of all connections to be late was rejected: on one
saturated machine only some are late at a time, and the others need the allowance before their turn.
