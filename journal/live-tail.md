# The tail and the cost of live members

## Problem

At 800 live peers, the independent workload had [a p99 of 1,500 ms for all kinds of query](second-engine-runs.md), and took 54 to 60 ms of CPU time a query. The targets are 250 and 40 ms.

## Method

A throwaway patch logged each query's phases, each round with the member that ended it, each sweep, and each task at a member with its thread's CPU time. A script laid those beside the edits, faults and
collector pauses. The main cause was none of the suspects, but [joins that probed every member](joins.md#probes-that-stalled-the-whole-network).

With that fixed (`58707163`), one run at 800 peers had no failure, a p50 of 92 ms, a p99 of 284 ms and 33 ms of CPU time. Between edits and outages the p99 was about 190 ms.

## What a fault may cost

A p99 of 250 ms leaves 9 s of the 900 s of a run for slower queries. It has 30 edits and 10 faults, so an edit must delay the queries of less than 0.2 s. These are from one run of 60 peers at 40 queries a second:

| Event | Count | Longest round | Queries over 250 ms arrived during |
| --- | --- | --- | --- |
| A member or voter is paused | 3 | 452 to 474 ms, the silence limit | 0.2 s |
| A member is stopped and started | 4 | 102 ms | |
| A voter is stopped and started | 5 | 75 to 170 ms, and once 458 ms | Once 0.5 s |

So the faults take about 0.2% of the queries, and the guess that cold JVMs or the silence limit set the p99 was wrong. Neither was changed.

## The interval

A query waits for the slowest of eight relays, which is nearly a whole interval. With CPU time to spare, the interval under load fell from 75 to 50 ms, and that between sweeps from 24 to 16 ms. The estimate is 30 ms less
for each query, and 2 ms more CPU time. It was not measured alone, since it acts only above 256 queries a second.

A dispatch now waits for its sweep as one `Predictions`, in place of a listener for each member. That was not measured alone either.

Not built: running a join's later rounds before the sweep has confirmed the first. A query that meets a commit would repeat them, and those are more than 1% of the queries.

## Records after a commit

At 800 peers of `irregular`, [keeping the cached records](live-commits.md) took 7% of a coordinator's time. Each commit copied all of the member's entries, so the whole cache was rebuilt once a minute.
The segments now move to the new state, and only one with a deleted row is copied. At 60 peers and four commits a second, one run each, that took the share from 12% to 6%, for a quarter more entries.
Half of the rest decodes rows to compare them with the deleted ones.

## A member's messages

100 peers, 40 queries a second, on 8 shared cores. Each member switched between the four variants every 2 s for two minutes, so all saw the same load. It got about 40 checks and 3 fetches a second.

| Variant | CPU ms a second on all members' event loops and evaluators |
| --- | --- |
| Before | 693 |
| A small fetch runs on the event loop, if the file is unchanged and unlocked | 659 |
| A sole check is read and answered without generated classes and lambdas (`CheckCodec`) | 580 |
| Both | 527 |

Under C1 each capturing lambda is allocated through the native `Unsafe.allocateInstance`, and `MemorySegment.copy` makes two such calls. The check has neither any more.

## Result

One run of `587a2e7e` at 800 peers, on the tuning seed 7, measured for 120 s after 60 s, with four edits and two outages. It lacks the change to the records, and has other work on the planner.

| p50 | p99 | Failures | CPU ms a query: all; coordinators, members, relays | A sweep: p50, p99 |
| --- | --- | --- | --- | --- |
| 67 ms | 239 ms | 0 | 30; 13, 12, 2.6 | 52, 88 ms |

Of the 455 queries over 250 ms, 333 arrived just after a voter was killed, for 0.8 s, or a member was paused. The first of those stalls is not explained. Outside them the p99 was 153 ms.

## Checks

`peerquery history` on 24 SQLite peers, with writes, cache probes and faults, found no wrong row or state in 5,690 answers. It had one violation of promise 4: a member reported `database_error`
while one of the checker's own inserts took 885 ms there, at a load average of 80. The member's log says that the database was locked. Why the insert was slow was not established.

## Rejected without a run


- **A relay that reads the status of its neighbours' files.** It would remove nearly all wake-ups on one machine, and none in a real network.
- **A file lease in place of the check.** The member's own programs would wait for a paused peer.
- **The snapshots' filters of joins and dates.** Each commit would have them built again. Without them, live members of `irregular` and `varied` get about 1.6 times the fetches.
- **One table for the health of relays and replicas.** A replica that loses a hedge after 30 ms would also lose its group as a relay. `RelayHealth` replaced only `RelayLatencies` and `SlowStart`, whose last commit is `4ac89421`.
