# A fair comparison with postgres_fdw

## Problem

The targets are a tenth of the CPU time and a third of the p99 of postgres_fdw, over the same 100 members. The ratios
depend on the warm-up, the pool and the rate.

## The warm-up

A first trial at 20 members and 30 queries/s, with 5 s of warm-up, gave postgres_fdw 12 ms of CPU per query, and
peerquery 91 ms in the first round and 62 ms in the second. The figure was still falling, and the likely cause is JIT
compilation in 20 new JVMs. The script now warms the cluster at 400 queries/s first, so it compares steady states
only. A peer that has just started does pay this cost.

## The pool

The first comparison had a fixed pool of 16 connections. PostgreSQL 15 on 32 reserved threads, one run of 10 s each:

| Rate | Pool | p50 | p99 | CPU per query |
| --- | --- | --- | --- | --- |
| 50/s | 2 | 4,023 ms | 10% refused | 60 ms |
| 50/s | 8 | 74 ms | 88 ms | 68 ms |
| 50/s | 16 | 82 ms | 98 ms | 70 ms |
| 200/s | 16 | 2,172 ms | 3,486 ms | 83 ms |
| 200/s | 32 | 107 ms | 135 ms | 85 ms |
| 300/s | 32 | 92 ms | 191 ms | 72 ms |
| 400/s | 32 | 78 ms | 135 ms | 61 ms |
| 400/s | 64 | 119 ms | 312 ms | 55 ms |

A pool that is too small or too large would flatter peerquery. It is now 4 + 0.09 × the rate: 8 at 50/s and 40 at 400/s.

## The rate

A relay wakes each peer once an interval, so peerquery's CPU per query falls as the rate rises. That of postgres_fdw
hardly does. Single runs of peerquery for 10 to 12 s, as p99 and CPU per query:

| Commit | 50/s | 400/s |
| --- | --- | --- |
| 89509af: a minimum interval of 12 ms | 26 ms, 43 ms | 42 ms, 17.6 ms |
| 173af34: predicted results, and 30 ms | 63 ms, 23 ms | 62 ms, 8.9 ms |

The interval trades one target against the other. [docs/performance.md](../docs/performance.md#against-postgres_fdw) has
the current figures.

At 400/s the p99 target holds. The CPU target would allow 6 ms, and is missed by about 2 ms. Waking 100 peers every
25 ms alone costs about 2 ms a query, by the figures in [dispatch.md](dispatch.md). At 50/s both targets are missed.
