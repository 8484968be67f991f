# Relays and the batch interval

## Problem

A query goes to every peer, and a message costs a peer about 290 µs (see [transport.md](transport.md)). One message for
each peer and query would need about 90 cores at 800 peers and 400 queries/s.

Unless a section says otherwise, figures are single runs on a shared 32-core machine that other jobs also loaded. Differences under 30% mean little.

## Routes

20 processes on 4 cores, 2 relays, 400 queries/s, an evaluator that does no work, 300-byte subqueries, 10% of them new.

| Route | CPU per query at an ordinary peer | All processes | p50 | p99 | Coordinator's frames per query | Its connections |
| --- | --- | --- | --- | --- | --- | --- |
| **Relays, fixed 25 ms** | 38 µs | 1.9 ms | 25 ms | 37 ms | 1.1 | 4 |
| Direct | 141 µs | 4.0 ms | 11 ms | 97 ms | 14 | 21 |
| Along mapping paths | 149 µs | 3.6 ms | 37 ms | 163 ms | 9 | 9 |

With 100 processes, relays took 4.4 ms a query at 400 queries/s, and paths 28 ms at 100 queries/s. The direct run of
that size is void, because the machine was saturated.

The runs on real databases are single runs of 15 to 25 s on 32 reserved threads, with network seed 4 and the mix without
churn. [simple-benchmark.md](simple-benchmark.md#dispatch-routes) has those with predicted results. These preceded
them (commit 89509af, 200 peers). Each cell holds the p50, the p99 and the CPU per query, in ms:

| Route | 100/s | 400/s |
| --- | --- | --- |
| **Relays, 12 ms + 4 × delay** | 20, 76, 77 | 24, 83, 38 |
| Relays, no interval | 13, 64, 102 | 26, 114, 63 |
| Relays, fixed 25 ms | 30, 90, 57 | 35, 100, 31 |
| Direct | 17, 70, 93 | 51, 176, 62 |
| Along mapping paths | 21, 86, 140 | p50 608 ms, 1.3% failed |

Every peer can act as its own relay, so the direct dispatcher is the relay dispatcher
with no relays.

## Sending a subquery once

The coordinator sent 6,232 bytes a query when every subquery was new, 818 with 10% new, and 130 with none. At 800 peers
the first would be 250 KB a query. The effect on CPU was below the noise. The dictionary stays for the bandwidth.

Both ends of a connection clear their dictionary at the same size, so there is no miss and no extra round trip, as
there would be with hashes.

## The interval

The first design had a fixed interval of 25 ms. With real peers that saturated the machine, and the network did not
recover. 200 peers, 7 relays and 7 coordinators on 8 cores, 3 MB databases, by-person queries at 400 queries/s:

| Interval | Messages/s at a peer | Cores in use | Best 10 s: p50, p99 | Worst 10 s after warm-up |
| --- | --- | --- | --- | --- |
| Fixed 25 ms, cold JVMs, no value filters | not measured | saturated | 98% refused | |
| 12 ms + 12 × delay | 6 to 7 | 6.1 | 272 ms, 717 ms | p99 867 ms |
| **12 ms + 5 × delay** | 14 to 17 | 6.3 | 164 ms, 397 ms | p99 746 ms |
| 12 ms + 2 × delay, relays on C1 | 18 to 27 | 7.1 | 161 ms, 376 ms | 11% refused |

The first row also lacks the evaluator's value filters, so it does not isolate the gain from adapting. The other rows
come from one cluster, in this order, with the relays restarted in between. It refused queries for its first 100 s under
load, while C2 took 2 of the 8 cores. A gain of 2 needed 40 s to recover from the restart, and 5 needed 20 s.

The delay is a round trip, minus the time that the peer worked on the message, minus the connection's minimum. Without
the first subtraction, a slow database would lengthen the interval, which lengthens its batches, and so on.

A relay first held results for a fixed 100 ms and then sent each late one alone. With longer intervals every result
would be late, so the hold now grows with the interval, and late results are batched too.

Not tried: spreading a relay's messages over the interval. A query waits for the slowest of all relays, so it would not
shorten the wait, and it would split the replies to a coordinator into more messages.

### After predicted results

A wake-up now costs about 135 µs at the peer and 50 µs at the relay. At 800 peers and 400 queries/s that is, by
calculation, 31 ms of CPU a query at an interval of 12 ms, and 12 ms at 30 ms. A query waits for only one interval
([predicted-results.md](predicted-results.md)), so the minimum rose to 30 ms.

In that entry's model the gain of 4 held the interval near 48 ms, with a p50 of 50 ms and a p99 of 117 ms. A fixed 30 ms
gave 30 ms and 73 ms, for about the same CPU. We infer that the delay was mostly the batch's own: 100 peers wake at once
on 8 cores.

## The minimum interval

One warm cluster of 800 peers on an idle 32-core machine, network seed 1, the mix at 400/s, one run of 25 to 30 s each:

| Minimum, gain | p50 | p99 | CPU a query |
| --- | --- | --- | --- |
| 12 ms, 2 | 31 ms | 66 ms | 46 ms |
| 20 ms, 4 | 41 ms | 73 ms | 37 ms |
| 30 ms, 4 | 45 ms | 73 ms | 31 ms |
| 45 ms, 4 | 70 ms | 108 ms | 28 ms |

No setting meets both goals, 100 ms and 25 ms of CPU. The default of 25 ms keeps a margin to the required 40 ms of CPU.

At 100 peers the p99 was two intervals even under light load. The wrong guesses were delayed acknowledgements and skipped
flushes: a log at the relay showed that no call took over 35 ms. It also showed calls with a single peer. An asker with
natural keys joins its own rows in several rounds, and each waited for a batch. Such rounds now take the urgent path.
Alone, at 200/s with a fixed 30 ms, that took the p99 from 66 to 46 ms (one run each).

## Batching policies at 800 peers

Commit 5a15322 on 32 reserved threads, network seed 4, the mix without churn, one new cluster for each row. The runs took
25 s at 400/s and 15 s at 100/s. Each cell holds the p50, the p99 and the CPU per query, in ms:

| The relay's interval | 100/s | 400/s |
| --- | --- | --- |
| None | 17, 48, 135 | 40, 98, 65 |
| **30 ms + 4 × delay** | 42, 69, 64 | 50, 92, 33 |
| Fixed 50 ms | 47, 92, 58 | 57, 96, 30 |
| 30 ms + 4 × delay, with 4 relays and 4 coordinators instead of 8 | 45, 107, 54 | 63, 138, 30 |

Batching halves the CPU time, and costs no tail latency at 400/s. At these loads, adapting gains little over a fixed
interval. The host was busier during the last row.

## Process priority

The woken peers compete with the relay that is still sending, and with the coordinators. The same model, with queries by
person and dates at 70/s, in two alternating rounds of 10 s:

| Ordinary peers | p50 | p99 |
| --- | --- | --- |
| Default policy | 53 ms, 52 ms | 154 ms, 229 ms |
| `SCHED_BATCH` | 52 ms, 48 ms | 125 ms, 105 ms |
| `SCHED_BATCH` and nice 5 | 39 ms, 43 ms | 79 ms, 98 ms |

Nice 5 was not measured alone. It also yields to every other program on the host: at 800 peers, with a quarter of the
machine taken by other work, the p50 was 289 ms with it and 71 ms without. On the idle machine, one run of 30 s each gave
a p99 of 87 ms with it and 73 ms without. It was removed; commit 7c7b839 has it.

## Standing in for a relay

One ordinary member could take over a whole group, but it has a small heap, cold code and no connections. Spreading the
group over the other relays adds about one peer to each, over connections that already exist.
