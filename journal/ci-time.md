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

## Third change

The exclusive tests took about 5 minutes, one after the other, on an otherwise idle machine. From 24 cores on they now run in two halves on disjoint cores. A third of the cores runs `DocumentationTest` and
`RowFetchTest`. The rest keeps at least the 16 that `RecordedRunTest` needs to be strict. No test was changed.

| Seconds on 8 cores, at a load average of 50 to 100, one run each | |
| --- | --- |
| `DocumentationTest`, `RowFetchTest` | 165, 28 |
| `BenchmarkTest`, `DispatcherTest`, `ClusterLifecycleTest`, `QueryExecutorTest` | 70, 15, 13, 6 |
| `RecordedRunTest`, without its test of the database servers | 33 |

So the stage should take about half as long. That is an estimate: the halves were not timed side by side on an idle machine.

| Rejected | Reason |
| --- | --- |
| Two Maven runs in the checkout | Each rewrites the compiler's state files, so one could recompile classes that the other has loaded. The first half uses the analysis's copy. |
| `DocumentationTest` on the console's cores, beside the other Java tests | It would save about a minute more, but share the disk and the memory with nine JVMs and their clusters. |
