# One memory budget

## Problem

23 files read the heap's size. A coordinator's caches and queries could take 137% of it, and each trace or check created a planner with another 57%.
At 800 peers of `hard` both coordinators' heaps were full, and [pauses took 16% of the time](second-engine-runs.md#where-the-time-goes).

## Decision

`MemoryBudget` holds every share. Those that fill in ordinary operation add up to 69% of a heap of 4 GB or more.

| Share | Before | After |
| --- | --- | --- |
| Memos | 40% | 22% |
| Plans, with projected ones | 17% | 10% |
| Records | 20% | 14% |
| Summaries | 20% | 8% |
| Running queries | 40% | 15%, and at least 512 MiB or 40% |
| A temporary planner | 57%, or 7% for a reach | 8% |

The values are reasoned, and their effect at 800 peers was not measured apart from other changes.

| Option | Outcome |
| --- | --- |
| Reserve the limits on single values, results and responses too | Not done. They add up to several heaps, so an ordinary member's documented limits would fall to a fraction. They can still overlap. |
| Shrink the caches by the collector's reports of live bytes | Not built. Memos cannot be evicted singly, and a report comes only after the pauses that it should prevent. |
