# The heap of a coordinator

## Problem

At 800 peers the collector's pauses took 16% of a coordinator's elapsed time. The rate seemed bound by the planner's CPU time, and a longer warm-up was expected to help. It did not:
`hard` stayed at 67 to 86% complete from the second minute to the sixth, with full collections of 2 s.

G1 had a pause goal of 20 ms, a young generation of 128 to 512 MB, and promoted each survivor at once. On a busy host it missed the goal and stayed at 128 MB. Dozens of searches run at a time, and
each holds tens of megabytes, so nearly all their tables were promoted.

## Options

800 peers, snapshots with two mirrors, 400 queries a second, tuning seeds, two coordinators, single runs with under 1% of steal. Only the JVM options differ within a network.

| Network, commit | Heap; young generation | Measured from, s | Complete | p50, p99, ms | Coordinators' CPU ms a query | Pauses in 32 s: sum, longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `hard`, `79932dea` | G1, 12 GB; up to 512 MB | 270 | 75% | 456, the timeout | 58 | 6,219, 2,160 |
| | G1, 20 GB; 3 GB, one survivor round | 150 | 97.4% | 119, the timeout | 65 | 3,551, 162 |
| `irregular`, `58707163` | G1, 18 GB; 2 GB, one survivor round | 150 | 100% | 32, 283 | 26 | 1,154, 126 |
| | ZGC, 20 GB | 150 | 100% | 30, 229 | 29 | 0, 0 |

The size of the heap and of the young generation changed together. `irregular` had reached 91 to 95% with 12 GB on an earlier commit, after a shorter warm-up.

## Choice

From 100 members on, a coordinator starts with its whole heap, and a ninth of it is the young generation. The limit on a host with 16 cores is 18 GB.
The options are ratios, so an operator's `-Xmx` still works.

ZGC took a fifth from the p99, for a tenth more CPU time. It has no compressed pointers, so its caches hold less, and it cannot use the ahead-of-time cache. It kept all 20 GB resident, against 11 GB.
