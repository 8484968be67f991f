# One JVM for each of 800 peers

## Problem

800 peers must fit one machine at 64 MiB PSS each, start within 60 s, and restart within 1 s. A query waits for the
slowest of them, so each one's pauses reach the tail latency.

All figures are from one 32-core machine that other work kept at a load average of 55 to 150. Memory and CPU seconds
are usable; wall times and pauses are inflated. Each variant ran once.

## Ordinary peers

60 peers from `generate --size 1MB`, by-person queries at 150/s for 40 s. The 39 ordinary peers ran 13 variants side by
side, three peers each, so all saw the same load. Each row changes one thing against the first, which has SerialGC, C1
only, `-Xms20m -Xmn4m`, compact headers, the ahead-of-time (AOT) cache, shared native libraries and one malloc arena.
Private memory is `Pss_Anon`. Unlike PSS, it does not depend on how many peers share a file.

| Variant | CPU to ready, s | CPU under load, s | Private MiB | PSS MiB | Threads |
| --- | --- | --- | --- | --- | --- |
| base | 1.18 | 3.02 | 47.8 | 48.5 | 16 |
| no AOT cache | 2.53 | 3.21 | 62.7 | 62.9 | 15 |
| AOT cache, relocated (the JVM's default) | 1.15 | 3.07 | 62.3 | 62.7 | 16 |
| AOT cache without class linking | 1.48 | 3.01 | 45.9 | 52.9 | 16 |
| no replay of the training profiles | 1.04 | 3.09 | 46.8 | 47.7 | 15 |
| C2 | 2.41 | 7.92 | 78.0 | 78.8 | 17 |
| G1 | 1.21 | 2.93 | 56.6 | 57.7 | 29 |
| young generation 32 MB | 1.12 | 2.92 | 72.1 | 72.8 | 16 |
| young generation 2 MB | 1.18 | 2.55 | 46.5 | 47.2 | 16 |
| private copies of the native libraries | 1.33 | 2.94 | 48.7 | 52.4 | 16 |
| `TrimNativeHeapInterval` 10 s | 1.13 | 2.73 | 44.8 | 45.6 | 17 |
| SLF4J provider named, to skip the scan of the jars | 1.17 | 2.73 | 48.0 | 48.8 | 16 |
| no AOT cache, no compact headers | 2.16 | 3.61 | 63.7 | 63.5 | 15 |

Differences under 0.4 CPU seconds are noise: the SLF4J variant cannot affect the load phase, yet differs by 0.3.

- The AOT cache halves the start. It saves memory only with `ArchiveRelocationMode=0`; relocation dirties the pages.
- C2 costs an ordinary peer 30 MiB, and over these 40 s much more CPU than it saves. A longer run was not measured.
- Compact headers save about 1 MiB.
- Chosen in addition to the base: no profile replay, and trimming every 30 s. Together they gave 47.2 MiB PSS at 300
  queries/s. The young generation stays at 4 MB, because 2 MB doubles the number of pauses (median 1.2 ms) for 1.3 MiB.
- Wrong guess: that class linking is what dirties the cache's writable region. Turning it off saves only 1.9 MiB of
  private memory. That region, 16.7 MiB for 4,900 classes, is the largest item left, before the Java heap (12 MiB) and
  malloc (10 MiB).
- `MALLOC_ARENA_MAX` and `-UsePerfData` were not measured alone.

A JVM loads every class of its cache at start, so there are three caches: evaluation, planning and the command line.
They are recorded from real processes of the demo network, which took 35 to 46 s.

## Coordinators and voters

The first choice was G1 with a 10 ms pause goal. That was a wrong guess. At 300 queries/s its young pauses had a median
of 48 ms and a maximum of 196 ms with about 35 MB live, and it grew the heap past 1.4 GB (690 MiB PSS).

Eight coordinators then ran one collector each, for 31 s of the full mix at 200 queries/s after an equal warm-up. Their
shares of the queries were unequal, so compare the pause lengths, not their number or the CPU time.

| Collector | Median pause, ms | Longest, ms | PSS MiB |
| --- | --- | --- | --- |
| G1, 10 ms goal, 4 threads | 34.3 | 75.4 | 573 |
| G1, young 96 MB, 4 threads | 33.2 | 50.5 | 323 |
| G1, young 96 MB, 1 thread | 52.2 | 139.8 | 410 |
| Serial, young 96 MB | 33.0 | 82.1 | 227 |
| Serial, tenuring threshold 1 | 29.4 | 90.0 | 284 |
| Shenandoah, soft maximum 256 MB | 0.1 | 1.1 | 406 |
| Generational Shenandoah, the same | 0.1 | 4.3 | 580 |
| ZGC, the same, without the AOT cache | under 0.1 | 0.1 | 455 |

Shenandoah is chosen: unlike ZGC it keeps compressed references, so it shares the planning cache with SerialGC. Its soft
maximum is 512 MB on coordinators and 384 MB on voters, to leave room for the graph of 800 peers. Relays keep SerialGC
(median pause 5.7 ms, 101 MiB); no other collector was measured for them.

## Starting a cluster

Joining 800 peers and saving 3,200 mappings through the log would take thousands of synced changes. Instead the first
version of the graph is validated once, offline, and written into the voters' state directories. `cluster up` for 60
peers took 10.8 s.

`cluster start` took 2.4 s, of which the peer's own JVM took about 0.9 s. The rest was the command's JVM. Picocli's class
files are too old for the AOT cache, and it built the model of every command, so the command line now builds only the
one that is named, and short commands run without C2. After both changes, on four contended cores, `cluster start` took
1.5 s for an ordinary peer (7 of 8 runs; one took 2.4 s), 2.7 to 3.8 s for a coordinator and 2.9 to 6.2 s for a voter.
The two changes were not measured apart, and the 1 s goal was not measured on an idle machine.

That run restarted 16 peers one after another with SIGTERM, the first 30 s of it under 20 queries/s. None of the 554
queries got a wrong answer; 403 were partial, and 55 could not connect to their asking peer.

Peers first started under `setsid`. With the kernel's autogroup scheduling, that gives every peer one equal share of the
CPU, coordinators included, so they now start under `nohup`. The effect on latency was not measured.

The collectors and the profile replay were changed later, at 800 peers: see [scale.md](scale.md).

## Each option alone, on reserved cores

200 peers on 32 threads, commit 173af34, the mix at 400/s without churn. Each run measured 15 s, after 30 s of load on a
new cluster.

| Variant | `cluster up` | p99 | CPU per query | At ordinary peers | Their PSS |
| --- | --- | --- | --- | --- | --- |
| **Default** (two runs) | 28, 25 s | 63, 63 ms | 16.7, 16.0 ms | 7.4, 7.0 ms | 50 MiB |
| No AOT cache | 37 s | 65 ms | 18.5 ms | 8.5 ms | 67 MiB |
| C2 on ordinary peers | 46 s | 95 ms | 51.9 ms | 41.4 ms | 85 MiB |
| G1 with two threads on ordinary peers | 24 s | 62 ms | 17.1 ms | 7.7 ms | 66 MiB |

The run is too short to show C2's steady state. Huge pages were not measured alone.

## A peer that is rarely asked

Two by-person queries at each of 20 or 30 ordinary peers, one at a time, on 32 reserved threads:

| Situation | First query: median, slowest | Second query: median |
| --- | --- | --- |
| 100 peers, right after load (39db8eb) | 9 ms, 16 ms | 7 ms |
| The same after 9 minutes without a query | 11 ms, 21 ms | 7 ms |
| 800 peers, at peers not asked since their start (5a15322) | 155 ms, 308 ms | 18 ms |

Idle time costs little; an hour was not measured.

The 155 ms did not recur at 200 peers on 6 cores (b63d435). Once the coordinators were warm and idle, a lookup by shelfmark
took a median of 16 ms as the first query at each of 30 peers (slowest 33), 12 ms when repeated, and 18 ms with another
new shape. A first query thus costs what a new shape does, and we infer that the 155 ms were mostly planning at 800 peers.

## Threads

A host with `pid_max` 32,768 has 40 threads for each of 800 peers. One `cluster up` failed at that limit.

100 `regional` peers (seed 7) with snapshots and two mirrors started on four contended cores, with `ActiveProcessorCount=32`.
`/proc/PID/task` was sampled every 100 ms, in one run for each column. The 30 s of load overloaded those cores in both runs.

| Threads of an ordinary member | Before | After (625b41f1) |
| --- | --- | --- |
| Peak during the start: median, 90th percentile, highest | 40, 47, 51 | 29, 32, 38 |
| Highest mean over the members at one time | 32.3 | 25.1 |
| Median after the start | 32 | 24 |
| Peak under load: median, highest | 35 and 41, at 30 queries/s | 28 and 31, at 10 queries/s |

The changes ran together. Each one's share comes from the threads' names at each member's peak:

- Requests and changes wait for the registry on virtual threads: 6.7 threads fewer. Work on SQLite or files stays on platform threads.
- An idle pool thread ends after 50 ms instead of 10 s, and `snapshot-deletion` has such a pool: about 4 fewer. A pool starts a new thread for each task until it is full, even while others are idle.
- An ordinary member has two carriers instead of four: 2 fewer.

14 of the remaining threads are the JVM's. `-XX:-UseNotificationThread` does not exist in JDK 25. `--finalization=disabled` was not tried, since Netty and the
PostgreSQL driver have finalizers. `cluster up` itself peaked at 136 threads: the JDK keeps one `process reaper` for each peer that it has started. That stays.

## Registry retries during a start

At 800 peers, hundreds of members logged that they could not save their address. In the runs above (19 and 33 such lines), these were timeouts, with two causes:

- **The CPU is saturated.** An ordinary member used 5 to 7 CPU seconds by the end of the start, half of them in the compiler, so the voters wait for a core. That compilation
  is [deliberate](member-fetch.md).
- **Each member with a hierarchy saved a new layout,** 28 of 100. Its first start has no record of the view's generated SQL, took that for an edit, and raised the view's revision.
  The leader validated each such layout on its one thread, and each made a version of the graph. The revision now stays: a start of 20 peers, 5 of them with a hierarchy, made no version.

Wrong guess: that repeated changes fill the log. Only 5 and 2 entries recorded a repeated request.
