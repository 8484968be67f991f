# The tail and the cost of live members

## Problem

At 800 live peers, the independent workload had [a p99 of 1,500 ms for all kinds of query](second-engine-runs.md), and took 54 to 60 ms of CPU time a query. The targets are 250 and 40 ms.

## Method

A throwaway patch logged each query's phases, each round with the member that ended it, each sweep, and each task at a member with its thread's CPU time. A script laid those beside the edits, faults and
collector pauses. The main cause was none of the suspects, but [joins that probed every member](joins.md#probes-that-stalled-the-whole-network).

## A member's messages

100 peers, 40 queries a second, on 8 shared cores. Each member switched between the four variants every 2 s for two minutes, so all saw the same load. It got about 40 checks and 3 fetches a second.

| Variant | CPU ms a second on all members' event loops and evaluators |
| --- | --- |
| Before | 693 |
| A small fetch runs on the event loop, if the file is unchanged and unlocked | 659 |
| A sole check is read and answered without generated classes and lambdas (`CheckCodec`) | 580 |
| Both | 527 |

Under C1 each capturing lambda is allocated through the native `Unsafe.allocateInstance`, and `MemorySegment.copy` makes two such calls. The check has neither any more.

Rejected without a run:

- **A relay that reads the status of its neighbours' files.** It would remove nearly all wake-ups on one machine, and none in a real network.
- **A file lease in place of the check.** The member's own programs would wait for a paused peer.
