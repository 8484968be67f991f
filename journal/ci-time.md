# The time of the full check

## Problem

`bin/check` took 20 minutes on 32 cores, with its stages in turn. The aim is 12.

## Change

The analysis, the two builds and the other checks now run side by side. The analysis works on a copy, so it replaces no class that a test has loaded. The console's tests then get six cores
of their own, beside the Java tests. The exclusive tests still run alone: `RecordedRunTest` is less strict below 16 cores, so a share of the machine would weaken it.

| Stage, in one run on the idle machine | Seconds |
| --- | --- |
| Java format and analysis; beside it the builds take 39 and 19 | 113 |
| Java tests, in nine JVMs; beside them the console's take 171 | 499 |
| Exclusive tests | 286 |

That is 15 minutes, with about 490 more Java tests than before.

## Second change

Two waits preceded the pool of test JVMs. Both now run beside it, each on a copy of the sources.

| The pool waited for | Seconds |
| --- | --- |
| The analysis, after the builds had ended | 74, on the idle machine |
| The profile `transport-fallbacks`, which repeats two classes twice in the module `rpc` | 124, at a load average of 140 |

| Stage, in seconds, one run each | 3,989 Java tests, idle machine | 4,139 Java tests, load average 40 to 155 |
| --- | --- | --- |
| Build | 35 | 72 |
| Java tests | 432 | 668 |
| Beside them: the console's tests | 192 | 306 |
| Beside them: the transport tests | 141 | 222 |
| Exclusive tests | 294 | 315 |
| Whole check | 761 | 1,057 |

So the idle machine needs 12.7 minutes, and the aim is not met. The exclusive tests hardly depend on the load. `DocumentationTest` takes 128 to 171 s of their time, and `RecordedRunTest` 60 s.

Splitting the longest classes was rejected. At a load average of 140, the classes that had ended by the time of `SnapshotRestoreTest` (471 s) and `AddressCommandTest` (435 s) already summed to 4,400 s,
or 490 s for each of nine JVMs, with a quarter of the classes still to run. So the total work bounds the pool, and no single class does. The exclusive tests are the next to shorten.
