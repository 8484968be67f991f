# Screening at the coordinator, and routing to snapshots

## Problem

With 800 askers, and a mapping edit every 30 s that drops all plans, most queries have a plan that was never dispatched.
Each such query assembled, encoded and shipped a subquery of about 2 kB for every peer. The relays parsed them all, to find from
their [summaries](predicted-results.md) that about nine in ten could not match. The dictionaries and the cached groups helped only repeated plans.

Snapshots needed more: a member that its summary excludes must cost no message at all.

## Design

The coordinator holds the summaries and screens before assembly. What remains for a live member is one check, which starts at admission.
[Dispatch](../docs/architecture.md#dispatch) describes the result.

| Question | Chosen | Rejected by reasoning, without a build |
| --- | --- | --- |
| How a check travels | As a target without a subquery, so that it gets the failover and hedging of the others | A subscription with a delta for each relay. It would save about 16 kB a sweep at 800 peers, and needs a second failover. |
| Which check serves a query | One whose sweep began after the query, on the coordinator's clock | The relay's log of arrivals, which served a check that the relay started. It is deleted. |
| What a failed check does | The peer is unreached. | Sending the subquery. Under overload all checks time out, and each query would then send 800 subqueries. |
| Transfer after a commit | Hashes of blocks of 2 KiB, and then the missing blocks | Deltas against the previous filter. The peer would keep each base, and a coordinator that missed one would copy all. |
| Who serves the coordinators | For a live member, the relay, with a cache of blocks. For a snapshot, the replica, over the connection of the record fetches: its large filters saturated one-core relays. That change was not measured. | A live member directly, with 5,600 TLS connections at 800 peers |
| When to fetch | After a number of subqueries that grows with the last fetch and with fruitless ones | A timer, which polls idle networks and lags in busy ones |
| Where cached rows live | At the relay, which all coordinators share | At the coordinator. Its key needs the assembled subquery, so it would save only the shipping. |
| A peer that its relay cannot reach | Probes in the background, and then a detour | A second relay in the query. Most such peers are down, so it would double the wait. |
| A snapshot's filters, one for each column | The needed ones, and small ones up to a share | All of them: up to 16 MB for each member |

A summary's id includes the layout's fingerprint. The state id alone would confirm cached rows of a table that is no longer published.

## Measurements

All runs shared 24 cores with other work, at load averages of 100 to 500. In several, the cluster got one or two cores and refused
queries. **The counts below are usable. The CPU times are rough, and only runs at the same time compare latencies.** Nothing here ran at 800 peers.
No checked answer had a wrong or missing row. Every `peak` run of the independent workload had some responses after their deadline.

### Screening alone, live members

The independent workload with 200 peers, 4 relays and 4 coordinators, at 50 queries/s with commits and edits, for 40 s after 60 s.
Before is `6587342`, and after is `c9cc321`. Figures are for each query offered.

| Build, seed | Complete | Relays' bytes sent | Subqueries at ordinary peers | CPU, ms: coordinators | Relays | Ordinary peers |
| --- | --- | --- | --- | --- | --- | --- |
| Before, 31 | 65% | 36 kB | 17.9 | 10.3 | 3.2 | 12.8 |
| After, 31 | 98% | 14 kB | 21.6 | 21.0 | 5.1 | 18.5 |
| Before, 32 | 94% | 78 kB | 31.2 | 22.1 | 8.6 | 36.3 |

The first run refused 28% of its queries, and the fourth was abandoned, so **the gain in CPU is not established by these runs.**

A flight recording of a coordinator, in the snapshot run below, had 408 samples. Screening 288 subqueries a query took 7.4% of them, and
assembling the 54 that were sent 7.6%. At that rate, assembling all would have added a third to the time of the coordinator's Java threads.
The whole of `dispatchSubqueries` was 20%, and the collections by peer name in `execute` did not show, so they were left as they are.

### Snapshots

The same network with two mirrors for each member, at 100 queries/s, on `d9324cd`, whose relays cached results. It was the only run with idle cores.

| Planned, sent, and evaluated at peers, for each query | p50, p99 | CPU a query, ms: coordinators, relays, voters, ordinary peers |
| --- | --- | --- |
| 288, 54, 26 | 17, 153 ms | 15.4, 5.1, 4.2, 16.2 |

That is 41 ms, so the budget of 20 ms was missed. A subquery cost its peer about 0.6 ms, which is the reason for the relay's lookup cache.

Three clusters of 66 snapshot members then ran at the same time, at 60 queries/s, with that cache. Each variant was a throwaway patch.

| Variant | Sent, of the planned subqueries | Evaluated at a peer | Complete answers on the starved machine |
| --- | --- | --- | --- |
| All | 34% | 10% | 80% |
| Without the relay's cache | 35% | 36% | 90% |
| Without screening | 99% | 67% | 14% |

Hedging was measured on two clusters at the same time: 40 members of the simple generator with two mirrors, two of them 300 ms late, at 30 queries/s
for 40 s. All 1,216 answers of each were complete.

| Hedging | p50 | p99 |
| --- | --- | --- |
| Off | 90 ms | 786 ms |
| On | 38 ms | 253 ms |

Detours, the avoidance of a slow relay, and the shortening of lists were not measured alone. Tests show that they work.

### A wrong guess about the hard generator

At 100 peers, it sent 57% of the subqueries of live members and 55% of those of snapshots. The guess was that its value functions defeat the
filters. A count over 1,949 dispatches, those that train the start-up cache included, showed otherwise.

| Planned | Sent | With rows | Empty, and no filter can apply | Empty, and the filter is missing |
| --- | --- | --- | --- | --- |
| 47,615 | 28,495 | 21,293 | 0 | 0 |

Its persons are simply at many peers. A perfect summary, such as one that tells senders from recipients, would save at most a quarter of the
subqueries there, so none was built then. At 10 MB [one pays](semi-join-filters.md).

## Faults found while building

- A detour was dropped by the failures of calls that had left before it was found. Under load there always is one, so no detour would have lasted.
  Only later calls count now.
- Every request for all rows of one peer would have been hedged, because it is alone in its dispatch and takes over 30 ms. Only small requests are now.

The independent `churn` workload, with 40 live peers and 13 outages, had no violation in 2,564 responses.

The history checker ran on `d9324cd` with 16 live peers on three engines, for 40 s in each of the phases `caches`, `faults` and `databases`.
It found no violation of promises 1 to 3 in 6,812 answers. It failed promise 4 for seven answers that listed healthy peers with `timeout`. All seven
arrived within a second while the killed voters returned, and the three that were examined are joins. That is a [known limit](../docs/guarantees.md#limits).
