# Real machines

## Problem

The network is meant for 800 machines of one core, but was tuned on one machine of 32. The only run on separate machines
had no outages, and a latency between two sites that distance did not explain. That was commit `8141202` with network
seed 3, on 40 machines of 4 cores with 20 peers each, 20 relays and 15 coordinators:

| Load | Duration | p50 | p99 | CPU a query | Complete |
| --- | --- | --- | --- | --- | --- |
| 400/s | 180 s | 72 ms | 452 ms | 110 ms | 100% |
| 400/s, half at one hub for one person | 40 s | 65 ms | 419 ms | 94 ms | 100% |
| 400/s, two sites with a 50 ms round trip | 45 s | 352 ms | 791 ms | 59 ms | 100% |
| 800/s | 30 s | 110 ms | 773 ms | 75 ms | 99.92% |

At 400 a second its median machine was 56% busy, and the busiest 82%.

All machines here are AMD EPYC virtual machines with 4 GiB a core. Their speeds differ: writing a 2 GB database took 74 to
187 s. Traffic passes through tunnels that use the machine's own core. Each figure is one run unless several are listed.
No run had a wrong answer.

## Two sites

With roles at random sites, a round crosses three times on average: the client and the asker half of the time each, then
some relay and some peer always. The floor is one crossing, since half of the peers are at the other site.

40 peers on 40 one-core machines, 50 ms between the sites. Each row adds one change to the row above.

| Change | Mix at 150/s: p50 | p99 | By person at 50/s: p50 | p99 |
| --- | --- | --- | --- | --- |
| None; the delay begins while the network runs | 340 ms | 929 ms | | |
| Relays know the true base round trip (the network is restarted under the delay) | 262 ms | 902 ms | 184 ms | 448 ms |
| A peer is not skipped while its replies can still be in transit | 245 ms | 866 ms | 170 ms | 408 ms |
| All roles are at one site | 103 ms | 324 ms | 74 ms | 283 ms |

1. **A longer route read as queueing.** The queueing delay was the round trip minus the least one ever seen on the
   connection, so an added 48 ms drove the batch interval to its maximum. The clue was that CPU a query halved.
   `BaseRoundTrip` now takes the minimum over 5 to 10 s. The second row shows the state that it converges to.
2. **A distant peer read as one that is behind.** A peer with two unanswered messages was skipped, but four are in transit
   at 50 ms. The gain is within the noise of single runs, and that build had other changes too.
3. **Placement gains the most.** It needs no code: roles go to the first hosts of the file, which should be listed by
   site. The last row overstates the gain, because the busiest asker also moved to the client's site and another machine.

Not built: relay groups by site. They would save the second crossing wherever the coordinator is, but the member directory
would have to name sites.

## One-core coordinators

800 peers with network seed 3. All 28 coordinators and 10 of the 28 relays had a one-core machine each. Nearly all other
peers shared four machines of 8 cores, which adds to every latency below.

| Load | As 400/s over | Machine busy: mean, busiest | From a cold start, refusals end after | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 400/s | 28 coordinators | 58%, 100% | 70 s | 158 ms | 617 ms |
| 150/s | 75 coordinators | 31%, 58% | 20 s | 106 ms | 432 ms |

The first row ran the four collector settings of the next table. With G1 alone and warm caches it gave 156 and 495 ms.
So √n coordinators have no spare capacity on one core, and `cluster init` now makes one host in ten a coordinator.

**Collectors.** A coordinator is also a peer that every query waits for, so its pauses delay all queries. Seven
coordinators ran each setting side by side, for 35 s at 400/s. Their shares of the load were unequal.

| Setting | Median pause | 90th percentile | Sum of pauses | Machines over 90% busy |
| --- | --- | --- | --- | --- |
| **G1, young generation 256 MB** | 75 ms | 128 ms | 4.1 s | 0 |
| G1, pause goal 15 ms, one thread | 49 ms | 79 ms | 4.8 s | 0 |
| G1, young generation 32 MB, one thread | 19 ms | 52 ms | 7.1 s | 1 |
| Shenandoah | 0.1 ms | 0.2 ms | 0.005 s | 3 |

None was clearly better, so the setting stayed.

**The spill threshold.** An asker kept 8 queries at one coordinator before it used the next, and on one core they queue.
Half of all queries went to a hub on a one-core machine, which was restarted with each threshold in turn:

| Threshold | p50 | p99 | p99 in the hub's first 5 s |
| --- | --- | --- | --- |
| 8 | 124, 131 ms | 331, 365 ms | 1.6, 1.7 s |
| 2 | 108, 106 ms | 272, 318 ms | 3.5, 3.4 s |

A low threshold costs a new connection and new plans at more coordinators. It is now 64 divided by the number of
coordinators, between 2 and 8, so a network with 8 large coordinators is unchanged.

## Failures on the way

- **New HTTPS connections got no response** at the busiest asker, 18% of all queries for a whole run. Its accept queue held
  4,096 connections whose clients had timed out. The first guess was the cost of their handshakes. The cause was that the
  event loop accepted one connection for each poll.
- **40 peers with 2 GB each refused 83% of 400 queries a second.** The first guess was a table scan, but every probe
  in a trace used an index. The generator draws the recipients of all letters from the persons that queries ask for, and a small
  network has few persons. Where senders and recipients share a table, one name then matches hundreds of rows, which the
  peer reads to test their role. At 800 peers there are 20 times as many persons, and SQL took 5 to 11% of such a core.
  The evaluator was at fault too; [large-databases.md](large-databases.md) has both fixes.
- **Start-up caches** made on one machine load on the others, given the same JDK, path and jar modification times.

## 800 machines

[simple-benchmark.md](simple-benchmark.md) has the figures. The 10-minute run by role:

| Role | Machines | CPU a query | Mean PSS | Machine busy by its own kernel: median, busiest |
| --- | --- | --- | --- | --- |
| Ordinary | 687 | 19 ms | 99 MiB | 4% (mean), 9%, in a sample of 37 for 60 s |
| Coordinator | 80 | 17 ms | 790 MiB | 17%, 54% |
| Relay | 28 | 8 ms | 295 MiB | 39%, 53% |
| Voter | 5 | 0.5 ms | 285 MiB | 25%, 33% |

- **The median of 88 ms is far above the floor** of four round trips and a batch interval, about 20 ms. A relay's JVM takes
  10% of its core and the rest of its machine, mostly the tunnel, 28%. Every query waits for the slowest of 28 relays and 800
  peers. No trace divides the 88 ms among them.
- **Outages of coordinators set the tail.** In a quiet 10 s the p99 was 130 to 250 ms. It was 605 ms with the pause of an
  ordinary peer, 688 and 1,128 ms with that of a coordinator, and 1,806 ms when a killed coordinator returned. With 80
  coordinators more outages hit one: 3 of the 7 in this run. One such pause made the run with a hot hub miss 500 ms.
- **Two sites added 122 ms to the median,** where one to three crossings explain 50 to 150 ms.
- **Starting is slow.** `cluster up` returned on 799 hosts before their peers were ready, and one relay was ready about 85 s
  after it had started. Under the full load, refusals ended after 20 s.

Two runs failed as measurements:

- The pause of a hub, a relay and the leader began 2 s before the measurement, so that minute's p99 of 201 ms omits the
  worst queries. An edit during the pause took 16 s.
- The last run was to have 2 GB databases and a kill of those three. No database was finished in time, and one machine was
  lost for good just before. That outage was not declared, so 99.96% of the answers count as unexplained partial ones and the
  run has no latency. None of its answers was wrong.

Not measured at this size: 2 GB databases on more than 6 machines, the kill of those three, and rates above 800/s.

### CPU: 45 ms against a target of 40

A batch every 25 ms is 80 checks a query at 800 peers and 400/s. At [80 µs in plain C](postgres-fdw.md#roofline), the
floor is 6.4 ms. Ordinary peers and relays took 27 ms, about as on one machine. The miss comes from the coordinators: 80 of
them took 17 ms, where the 8 of one machine take 7 to 8. Each compiles the same code while it gets 5 queries a second, and each
compiles every edit. The later runs took 41 and 34 ms.

| Design | Result |
| --- | --- |
| 28 coordinators | [Tried above](#one-core-coordinators): the busiest machines were saturated, and the p99 was 495 to 617 ms. Latency comes first. |
| Coordinators without C2 | No gain [at 100 peers](postgres-fdw.md#not-kept) |
| A minimum interval of 40 ms | 0.6 ms less at 100 peers, and nearly twice the p99 |
| A shared version confirmation | 0.3 ms less at 100 peers. Kept, but coordinators with 5 queries a second have nothing to share. |

### The hot hub: 1,076 ms against 500

Every query waits for a paused peer until [its silence is detected](failure-detection.md#the-silence-limit), which takes at least
450 ms. That is 1% of a run of 45 s, so one pause set its p99. A shorter limit was tried, and drops live peers. The run
of 290 s on 200 machines, with one pause and two kills, had a p99 of 168 ms.

## 200 machines with 2 GB each

[simple-benchmark.md](simple-benchmark.md#200-machines-with-2-gb-each) has the figures.

**Returning roles stalled the network.** A hub, a relay and the registry leader were killed together. Their absence cost
little, but their return did: those 10 s had a median of 2,953 ms, and 5.7% of the minute's queries failed. In another run a
relay that had restarted without load did the same to the first 5 s of load. A new JVM has no filters, so it gets every
subquery, and every query waits for it. Ordinary peers returned with a p99 of at most 579 ms. One difference is C2: profiled code is
slower, and three compiler threads share the one core with the evaluator.

To reproduce it, a voter and a relay with 2 GB each restarted in a 200-peer cluster at 400/s, each on a core that it shared with a
busy loop. Two runs of 40 s each:

| Compilers | p99 | Longest wait |
| --- | --- | --- |
| C1 and C2 | 747, 757 ms | 1,613, 1,327 ms |
| **C1, with the ordinary peers' options** | 458, 372 ms | 826, 791 ms |

What remains is about 4 s in which C1 and the filter builder take most of the core.

On 200 new machines the change cut the failures of the minute from 5.7% to 0.85%, and the median of the worst 10 s from
2,953 to 64 ms. The p99 was still 1,580 ms, and 1,464 ms with a pause instead of the kill.

Three runs with role faults were void, because the benchmark needs 13 s or more to start at this size, and the faults began first.

## The return of a hub, a relay and the leader

The p99 of that minute had three further causes. `bench --samples` was added to match each query with the peers' logs.
A local cluster with 10 MB databases and one core for each role did not reproduce it: its pause had a p99 of 266 ms.

### Twenty copies of a summary

The guess was that a resumed relay first works off stale calls. It was wrong: the relay was reachable after 160 ms. The
clue was the collector's log of a restarted relay, whose heap grew from 53 to 420 MB in 2.6 s, while 15 coordinators suspected it.

During slow start, each coordinator sent the relay's own subquery directly, through the code that relays use. That code asks for
the summary, which has megabytes at 2 GB. So 20 coordinators fetched it at once, again for each new filter, and again after
each suspicion. First use of memory cost 4 ms a megabyte on that machine. A coordinator now predicts results only while no
relay is up.

200 peers with network seed 9, of which the 39 with roles, the hub and the relay's group had one-core machines and 2 GB.
These are single runs, over the first 41 to 47 s of the fault:

| Build | Pause: p99 | Longest wait at the return | Kill: p99 | Failed |
| --- | --- | --- | --- | --- |
| `081d02a` | 616 ms | 951 ms | The timeout | 2.3% |
| Without those requests, and with the HTTPS context loaded before the port opens | 466 ms | No stall | 611 ms | 0 |

On 200 machines with seed 10 and 2 GB each (`fa11e08`), two pauses then had a p99 of 537 and 204 ms. But two kills had 1,348 ms and
the timeout, with 0.6% and 5.6% failures. That relay's machine was slow: `cluster start` took 9 to 11 s on it.

An alternating comparison on one machine showed no gain at the return (54 to 56 ms against 51 to 58). It proves nothing,
because the benchmark paused another relay than the one that had been given 2 GB.

### A cold peer on a slow core

To reproduce the slow machine, the relay restarted on one core, of which a real-time process took half. In a run with a
still slower core, its first 5.5 s of CPU time went to C1 (2.0 s), the event loop (0.9), the main thread (0.9), the filter builder (about 0.7)
and subqueries (0.6). The scheduler gives those threads equal shares, although every query waits for only two of them.

Each row adds to the one above. The figures are over the 23 s after the restart began, so they exceed those of a minute.

| Change | p99 of each run | Refused queries |
| --- | --- | --- |
| None (`fa11e08`) | The timeout, 2,581, 1,989 ms | 395, 33, 0 |
| Filters are saved in the state directory, and a lane with a backlog still polls its file | 1,672, 1,920, 1,483, 2,644 ms | 0, 0, 0, 54 |
| **The warm-up runs 30 times through a loopback TLS connection before the port opens** | 368, 221 ms | 0, 0 |
| That warm-up without saved filters | 1,792 ms | 13 |

Neither suffices alone. The warm-up did not lengthen `cluster start`: 6.3 and 7.1 s, against 7.2 to 8.1. It only moves work to
the time in which nobody waits for the peer. It runs only on one core, so that other hosts still serve after a second.
Polling less often in `cluster start` was not measured alone; it had taken about a fifth of the core.

Three alternating runs of that restart on 32 reserved threads, with the new seed 13, had a p99 of 1,405, 887 and 765 ms for
`081d02a`, and of 136, 235 and 298 ms for `e7f7171`, over the 22 s from the kill.

Not built:

| Design | Why not |
| --- | --- |
| Saving only which columns had filters, and rebuilding them before the port opens | It cannot be stale, but adds seconds to the start at 2 GB. |
| A lower priority for the filter builder | On a saturated machine the filters are what ends the overload, and a starved builder holds a read lock. |
| Not waiting for the handshake of a peer that was down | The first query after a restart could be partial. |

[simple-benchmark.md](simple-benchmark.md#role-faults-on-one-core-machines) has the result on real machines.

### What is left

- **A commit while the peer is down, an upgrade, or a power loss soon after a build** voids the saved filters, which gives the last row above.
- **A restart on one core takes 4.5 to 8 s** until the peer is ready, against a target of 5 s. The floor is the CPU time
  before the port opens, about 1.5 s on a fast core, and `cluster start` adds 0.8 s for its own JVM. These machines are up to twice as slow,
  and lose about a fifth to their tunnels and their hosts. The AOT cache and C1 are in use; a checkpoint of the JVM was not tried.
- **Two silences in a row.** If a paused peer is in the group of a paused relay, the next relay has to detect it again. That
  probably explains two runs with a longest wait of 1.1 s instead of 0.7 to 0.8 s: one of their five voters was in that group, but the leader's name was not recorded.
  Sending a copy to the next relay early would overlap the two, and would also double the work of an overloaded network.
