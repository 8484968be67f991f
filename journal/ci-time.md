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

That is 15 minutes, with about 490 more Java tests than before. The aim is missed. `SnapshotRestoreTest` and `AddressCommandTest` took about 340 s each in a run under load, and are the first to split.
The tests also wait 74 s for the analysis, which they do not need.
