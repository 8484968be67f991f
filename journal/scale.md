# 800 peers on one machine

## Problem

Every part was fast alone, and the first run of 800 peers collapsed at 100 queries a second: 94% refused, 350 ms of CPU a
query. All runs below are single runs on one 32-thread virtual machine, on which other work took 5 to 12 threads. Each row
holds several changes, so the table does not say what each gains alone; the profile that led to each is named.

## Roofline

32 threads at 400 queries a second allow 80 ms a query, or 100 µs for each peer. Each peer must look at its database after
a query has begun, so it wakes at least once in each latency window. A wake-up on cold caches cost 950 µs at first and
about 290 µs after the transport was trimmed. At one wake-up in 25 ms that is 23 to 76 ms a query before any SQL; at one in
100 ms, 6 to 19 ms. A join needs two rounds. So on one machine a p99 of 100 ms and 25 ms of CPU exclude each other at this
cost of a wake-up. With a core for each peer the conflict does not arise.

## What was tried

| Configuration | Load | Result |
| --- | --- | --- |
| 28 relays, 28 coordinators, fixed 25 ms interval | 100/s | 0% complete |
| The same | 30/s | All complete, p99 522 ms, 656 ms of CPU a query |
| 10 relays, 8 coordinators on Shenandoah, fixed 80 ms, bounded searches, value filters | 400/s | 17% complete, 32% after two more minutes |
| 8 and 8, adaptive interval, faster growth of the concurrency limit | 400/s from cold | 0% complete for 80 s |
| The same, warm | 150/s; 300/s | All complete, p99 654 ms; 18% complete |
| Coordinators on G1, searches that timed out gated, peers compile at start | 400/s from cold | All complete after 50 s, p99 635 ms, 55 ms of CPU |
| The same with a shorter interval, while other work took 10 threads | 400/s | 99.97% complete, p99 2,032 ms |

[simple-benchmark.md](simple-benchmark.md) has the figures of the idle machine.

## Four feedback loops

1. **Askers stood in for slow coordinators.** Under overload every coordinator looked silent, and dozens of small JVMs
   began to compile the whole graph: over half of all CPU at 200 peers. In a large network an asker now waits 30 s first.
2. **A search that timed out was not cached,** so the next query repeated it, outside the bound on new searches.
3. **Long intervals kept peers in the interpreter.** At four messages a second, a method needs 50 s to reach the
   compiler's threshold. Peers now compile at start what was hot in the training run.
4. **The concurrency limit could not recover.** It grew only on answers faster than 250 ms, which a network of this size
   seldom gives, so goodput stayed near 130 a second.

## Wrong guesses

- **Shenandoah for coordinators.** Its pauses were 1 ms where G1's were 75 ms, at 60 peers. At 800, a search allocates tens
  of megabytes against 400 MB of live plans, and a collector without generations took 4.8 threads and still fell behind.
  G1 takes 1.3 to 1.8. Relays and voters followed, without a measurement of their own.
- **√n coordinators.** On one host they add no capacity. Each compiles the same code and repeats the others' plans, and 28
  of them held 30 GB.
- **A quarter-scale model** (200 peers on 8 cores) to compare six sets of JVM flags at once. All six collapsed by the first
  loop, so the effect of huge pages and of inline evaluation alone is not known.

## Against the baseline

Three alternating runs each at 800 peers, on reserved cores. The baseline printed no report in any of them: one run hit the
limit of 420 s, and two ran as long as the 175 s allowed for a 140 s benchmark, with the machine saturated. The new version
had a p99 of 292 to 313 ms. A 10-minute run on an ordinary machine gave 488 ms, so the margin to 500 ms is thin there.

## After wide plans and predicted results

At that point a query took 60 ms of CPU, and never-seen shapes set the p99. [Wide plans](wide-plans.md) and
[predicted results](predicted-results.md) removed both costs, and collection pauses came next. A coordinator is also a member that
every query waits for, so the pauses of all eight add up.

One coordinator's share of the mix, without a network, on two cores of a busy machine, one run each:

| Collector | CPU a query | Pauses |
| --- | --- | --- |
| G1, young generation up to 256 MB | 4.2 ms | Mean 49 ms |
| G1, 32 MB, no survivor space | 4.5 ms | Mean 4.7 ms; 39 ms in mixed collections |
| **G1, 24 MB, mixed collections in 64 parts** | 4.4 ms | Mean 5.2 ms |
| ZGC | 6.8 ms | At most 4 ms |
| Generational Shenandoah | 6.3 ms | At most 9 ms |

Shenandoah was also tried on 800 peers beside other work, where coordinators took 28 ms a query and the load did not fit.
ZGC was not tried there. G1's remark pause of 20 to 65 ms remains. We infer that it comes from the half million weak
references of the planner's memo.

## A fifth feedback loop

A benchmark at 400 queries a second was started on 8 cores by mistake. The coordinators looked silent for more than 30 s, so
the askers stood in after all. Many grew to 600 MB, the host ran out of memory, the voters went through 450 elections, and
nothing recovered in 12 minutes. No delay is long enough, so askers in a large network no longer stand in. In a second
start on 8 cores, memory was still at 49 GB after two minutes of load. That run was stopped there, so its goodput is not known.

## A relay that returns

With a hub, a relay and the registry leader killed, the outage itself cost little. The restarted relay got its whole load
in a cold JVM, though, and those 10 s had a p99 of 1,564 ms. It now regains its share over 20 s. [simple-benchmark.md](simple-benchmark.md) has the result.
