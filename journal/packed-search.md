# A search on packed memos, with a lazy last step

## Problem

At 800 peers, a never-seen root goal took 130 to 210 ms of CPU time with warm memos on `hard`, and about a second at the p98. The aim was 15 ms and 150 ms.
The profile was flat: no method had over 6% that could be attributed. So the counts had to say what to build.

| In one search, mean of 50 | `hard` | `irregular` |
| --- | --- | --- |
| Rewritings; of those, over an edge that only stored rows take | 47,000; 5,100 | 16,700; 9,500 |
| Features; distinct factors among them | 31,800; 25,900 | 18,500; 15,700 |
| First unfoldings of a feature | 70,000 | 51,000 |
| Tests of a feature that read the shared memos | 48,000 | 19,000 |
| Projections split, which each search did again | 5,800 | 2,000 |

The wrong guess was that features multiply factors. A search meets a factor with 1.2 projections, and a peer's factors have small, dense ids. So tables by factor id,
which all queries share, are nearly as dense as tables by feature, and need no entry for each conversion.

## Roofline

A rewriting on `hard` makes about 3.5 reads of shared memory that no cache holds: a row of transfers, a new factor's attributes, a verdict, and a share of a split.
At the 175 ns of a dependent miss on the shared machine, that is 0.6 µs. Combining seven features and scanning 18 goals is estimated at another 0.4 µs.
So about 1 µs is the floor of this design, or 40 ms for the mean query of `hard`. **15 ms needs a third of the rewritings, and no faster step gives it.**

## Changes

One thread's CPU ms with warm memos, as mean, median and p98 of each query's best of eight passes. Seeds 61 and 1, on which the changes were tuned; 24 and 60 queries.
The four builds ran side by side at a load of 70 to 120 on 32 threads, once. Repeats vary by a fifth. All have the [changes to the goals](fewer-goals.md).

| Build | `hard` | `irregular` | Allocation on each, MB |
| --- | --- | --- | --- |
| Before | 185, 70, 926 | 24.5, 19.0, 78 | 37; 10 |
| 1. Packed memos, shared splits, inline results, no locks | 112, 46, 564 | 16.8, 12.5, 56 | 32; 7 |
| 2. And the lazy last step | 87, 43, 357 | 10.4, 8.9, 30 | 27; 5 |
| 3. And the likeliest container first | 86, 36, 451 | 9.2, 7.5, 28 | 25; 5 |

One query of `hard` reached the harness's timeout on its first plan in each build, and so was cold for longer. In another run, the first 16 root goals took 54, 26 and 306 ms in build 3: 1.4 µs a rewriting.

**1.** `PackedFactors` copies into primitive arrays what `Transfer` and `FactorContainment` have decided. What does not fit a word takes the old way, so the copies decide nothing.
`ProjectionShape` is a projection without its column numbers, so its splits serve all queries. The parts of this change were not timed alone.

**2.** The search no longer follows edges to stored rows. It finds one witness for each member, from the shortest goal. The rest is paid on use: 4.5 to 6 ms for the sources of a
filtered column at all members, once for each plan, and about 0.06 ms for a member's goals. So on `irregular` the screen takes back most of the gain of a warm search.
What remains there is that a cold plan fills fewer memos, and that a plan is small: 534 KB on `hard` and 144 KB on `irregular`, measured on the heap, where the cache had assumed 2.2 and 0.7 MB.

**3.** Its gain in time is within the noise. The counts are exact: 21% fewer reads of verdicts, and 6% fewer new containment tests, at 200 peers.

With memos that are still filling, queries 361 to 480 of build 2 took 137, 74 and 731 ms on `hard`, and 21, 15 and 93 ms on `irregular`. About a quarter of both was memo misses.

## Tried

| Change | Result on `hard` | Kept |
| --- | --- | --- |
| Expand together a node's waiting goals with equal losses and restrictions | 31% fewer visits, 2% more rewritings, 80 ms for 88; no gain at 200 peers | No: within the noise, and paths get longer |
| The same with equal losses; with all waiting goals | 86 and 95 ms; 10 and 39% more rewritings | No |
| Prefetch the heads of the shared arrays; and the next goal; a node's whole table | 57, 58 and 67 ms for 54 | No |
| Skip the step back over a link, by a memo for each feature and pair of rules | Not built. It is 19% of the rewritings, but 7% of them are kept, and the memo needs 20,000 reads: an estimated 15%. | [Later](planning-cost.md), for each factor |
| Goals in reused arenas | Not built. A search's 3 MB exceed the cache, reused or not. | |

A node has 12 goals over some 30 priorities, so there is little to batch. That was the second wrong guess.

## What was deleted, and what stayed

A search ran on up to eight cores (`WorkQueue`, last in `f9448e04`). That needed a lock for each step, and helped only while cores were idle, which they are not at 400 queries a second.
The price is that a wide query with cold memos waits for one core: 4 to 5 s among a coordinator's first hundred queries. That was not measured on a cluster.

[Repair](plan-repair.md) stayed. After one mapping was removed and another restored, it took 14 ms on average and 3.4 at the median on `hard`, against 105 and 42 for a search, and 3.5 against 16 on `irregular`.
It now reads the goals from the plan, which holds them anyway, instead of unfolding along each path again.

## A limit after planning

A member's goals can meet a limit when a query first needs them. The plan then records that member, the answer lists it as `rewriting_limit`, and the next plan builds all subqueries at once.
Networks of up to 32 peers always do, so that a chase can cover such a member in the first answer.

## Checks

The suite's networks are small, so it ran once more with the lazy step forced on: the case files, eight networks of `PlanRepairTest`, and `RandomNetworkTest`. Five of its first 3,000 networks
failed: if a goal from a cycle contained the root goal, a repair left the asker without a shortest path. That fault was on main for ten minutes. The witness search now runs in small networks too, and three of the seeds are regression tests.
Then 5,000 networks from seed 9,101,000 passed.

The answers to 120 queries each of `hard`, `workloads`, `irregular` and `extreme` at 200 peers had the rows of the earlier engine, except one of `extreme`, which already met a limit before this change.
