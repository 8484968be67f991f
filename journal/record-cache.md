# A record cache at the coordinator

## Problem

A relay cached the lookups that its members had read, and ran the members' evaluator on them. So the coordinator assembled and encoded a subquery
for every member that passed its summary, and a relay decoded, compiled and joined it: an estimated 55 of 94 ms a query at 800 peers. With
[goals that run on records](records.md), the cache can sit at the coordinator, and a hit needs no message.

f9448e04 is the last commit with `LookupCache`, `StoredLookups`, `LookupReport`, `StoredEvaluation`, `ReadColumns`, `EvaluationBudget` and `RelayDistances`.

## Design

| Choice | Reason |
| --- | --- |
| The key has a `State` object: member, snapshot or summary id, and manifest revision | A state knows its keys, so a publish or a commit drops them without a scan. A query that is pinned to a replaced manifest gets no state, and so cannot bring withdrawn rows back. |
| A change of an owner or mirror in the directory drops the state | An upgrade keeps the id, and can correct how rows are read. |
| Entries expire when unused | The first version expired them 10 minutes after the fetch. All frequent values are fetched in the first seconds, so they would have expired together. |
| The row limit of a fetch is 100,000 divided by the members that miss, from 256 to 4,096 | With a fixed 4,096, one broad query makes 800 members read 3 million rows only to report that they have more. A later query with fewer misses tries again with a higher limit. |
| Replies to fetches do not count toward the dispatch's memory, and have their own bound | A count over a decade must not fail with `row_limit` because of rows that it never asked for. Past the bound, the member gets its subquery. |
| A shared fetch runs under the first query's deadline; if it fails, each waiter sends its own | A cancellation or a short timeout of one query must not fail another. A query that waits for silent members shares nothing. |
| A live result needs no sweep if one of its own fetches returned the presumed state | That reply was read after the query began. |
| Live misses still pass through relays | The sweep wakes each member anyway, and the query waits for it. Direct misses were not measured. |

## Measurements

100 `hard` peers of 1 MB, two coordinators, seed 61. These are single runs on a shared machine with a load average of 70 to 140, so the times are rough.
The counts do not depend on that load. Other work on the planner and the answers landed between the rows. No answer was wrong.

| 50 queries a second, 30 s after 60 s | p50, ms | CPU ms a query: all | Coordinators | Relays | Ordinary members |
| --- | --- | --- | --- | --- | --- |
| Snapshots, before | 72 | 65.5 | 27.8 | 8.0 | 20.9 |
| Record cache and one hop, without semi-join filters | 42 | 59.3 | 23.1 | 1.5 | 26.6 |
| With semi-join filters | 37 | 54.1 | 27.9 | 0.9 | 17.5 |
| Live, before | 72 | 86.7 | 24.8 | 10.2 | 38.6 |
| Live, with the record cache, at about half that load average | 30 | 85.9 | 26.1 | 5.9 | 46.3 |

The JVMs were still compiling, and the coordinators spent about as much on the search as on all execution. In the last snapshot run, 173 of 223,081 candidates needed their assembled subquery.
Live members gained no CPU time. They got twice as many requests as snapshots: they have no semi-join filters, each commit drops their records, and each coordinator now misses by itself.
The cache and the single hop were not measured apart, since the old cache lived in the hop.

In a profile of the second row, the summaries' screen took 1.5% of a coordinator's CPU time, planning fetches 1.4%, and evaluating records 10%. A fetch took about 1 ms at its member:
44% on the evaluator's thread, of which a fifth in SQLite, 39% on the event loop, and 10% in the compiler. Nothing there stood out, so the work went into sending fewer.

## Wrong guesses

**Cached empty results do not replace the semi-join filters.** They were deleted, and restored within the hour. With Zipf-distributed names, most fetches are the first for their value.
The filters now screen only the misses, and their verdict is cached. Fetches in the last 60 s of the same 150 s of queries, 30 a second:

| | All | Empty | With rows |
| --- | --- | --- | --- |
| Without the filters; 14% of the queries were refused early on | 34,471 | 18,942 | 15,529 |
| With them | 18,753 | 4,247 | 14,506 |

**Fetching without a cache.** A live member without a summary first got fetches too, to save the assembly. But a fetch also reads what earlier queries needed, and those members
are mostly busy database servers. In a history check on a saturated machine, one on MariaDB shed requests for five seconds after all voters had restarted. That run does not show the cause. Such members get their subquery again.

**Connecting a coordinator to all members.** A test with hundreds of live peers in one process ran out of file descriptors. Only the owners of snapshots need the connection.
That exposed an older gap: a coordinator learned of manifests only from its queries, so its first ones had no summaries.

## History checks

Three runs with snapshots on 12 peers found no wrong row, version or state in 25,429 answers. They had 33, 14 and 42 violations of promise 4, nearly all peers that timed out without a fault.
Each episode that was examined lay in the seconds in which a coordinator or all voters restarted, at a load average of 40 to 140. The code before this change, run beside the third, had 12 of the same kind
while one coordinator restarted; the third run had lost both. Whether the cold record path makes this worse is not known. A coordinator's warm-up does not run it.

## The live sweep

A check costs about 0.3 ms, so 800 members at an interval of 25 ms take 9.6 cores, or 24 ms a query at 400 a second. The interval grew only once members waited for a CPU. It now also
rises with the rate of calls, to 75 ms from 384 calls a second at a relay. By that arithmetic the checks then take 8 ms a query, and a query waits up to 50 ms longer. This was not measured:
on the shared machine, the queueing delay alone set the interval.
