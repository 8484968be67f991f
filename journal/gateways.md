# Members without an inbound port

A member behind a firewall reported `ready` while every answer that needed it was partial. A copy of a state directory with
another port replaced the running member's address for good.

## Options

Only the last one was built. The others were rejected on design, without measurements.

| Option | Objection |
| --- | --- |
| Send requests backwards on the member's own connections | It must connect to every relay, coordinator and voter, not to a few named members. |
| Forward frames at a gateway | The gateway could read and forge them, Raft messages included. |
| Multiplex TLS streams in one connection | It needs its own flow control, and the direct socket path of `DirectTlsSocket` could not serve them. |
| Splice one TCP connection for each pair, with a callback | Two descriptors at the gateway for each pair, and about five round trips before TLS. The 20-byte preamble is not TLS. |

A tunnel is an ordinary socket at both ends, so dispatch, the registry and the mirrors send as before. `EngineTlsSocket` now copies
its input instead of installing a buffer allocator, because Netty keeps the allocator of a channel's first read, which is the preamble.

A silent tunnel counts as a reset if another gateway exists, so that dispatch retries it once. That keeps answers complete when a
gateway hangs, and makes the first query wait longer when the member itself does.

## Measurements

Five peers on loopback, a two-row answer, one closed-loop client, `timeout_ms` 2,000. The machine was busy and the JVMs still warming up, so
the times are noisy.

| Case | Answers | Time |
| --- | --- | --- |
| Through a gateway, three runs | all complete | medians 9.2, 7.5, 6.4 ms |
| Direct, alternating with those, at another asking peer | all complete | medians 8.7, 8.0, 6.3 ms |
| Each of two gateways paused in turn | 572 of 572 complete | slowest 567 ms |
| The member paused | all partial | slowest 1,501 ms, median 5 ms |

Throughput and wide-area latency were not measured.

## A second process with the same key

Each process has a random id, and a probe asks who answers at the saved address. A lease would cost every member periodic writes, and
would delay a real move.

Two first attempts failed a test with a copy whose directory was outdated, and which therefore probed the wrong address:

- Compare-and-set at the leader protected the saved address, but the copy's announcement still redirected the voters for 30 s.
- Stopping the announcements when the directory changes was too late for the first one. An announcement now names the entry that it
  replaces, and a receiver with a later one ignores it.

A paused original cannot be told from a dead one. Its copy gets the address. At first the original took it back only when the copy stopped, so a
staging copy could serve as the member for good. Now each process reports when its address was first confirmed, and the earlier one wins, at gateways too.
Clock skew can pick the wrong winner, but both processes compare the same two numbers.

| Other option | Why not |
| --- | --- |
| A move needs a command | It breaks the documented move: an edit of `peer.properties` and a restart. |
| A process that has moved yields | Both yield if the original began with a move, and neither does if the copy was restarted. |
| Graph versions instead of times | Built first. Two processes behind one gateway have one address, so their versions can be equal. |

The loser closes its transport, or it would take over during the original's next restart. The test also found that an announced address applied again
when the saved one changed back within 30 s, so that the copy's rows were still served.

A voter that had taken its address back stayed behind for good, yet showed as a follower: the leader counted what the copy had acknowledged, and MicroRaft never
lowers that index. A follower that rejects the same append for 3 s now repeats the recovery of a start. That needs no change of address, so it also covers gateways.
