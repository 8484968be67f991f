# Filters of semi-joins

[Requested filters](routing-index.md) have since replaced these.

## Problem

Senders and recipients share a name column, so its filter [selects 2.5 times more members](snapshots-on-machines.md#kinds-of-summary) than have a matching row, at 800 peers
of 10 MB. A throwaway log of 139,799 evaluations on 64 `hard` peers (seed 61, nearly cold) had 48% without a row. At the peers they took 49% of the evaluation time.

## Options

Only the last was built.

| Option | Finding |
| --- | --- |
| The coordinator remembers empty results | Each coordinator must see each value once for each snapshot. An empty result also says nothing about a goal with fewer conditions. |
| A publish builds a filter for each reference and code | Columns times references times codes, and the refresh already misses its target. |
| The coordinator builds filters from an unfiltered subquery | No new message, but each coordinator would read each member's join. |
| **The replica builds a filter that coordinators request** | Covers foreign keys, link tables, roles and attributes without knowing which is which. It changes no stored file, and an older peer ignores the request. |

A semi-join keeps two atoms of a goal and their constants. Dropping the rest only adds values, so the choice affects the gain and not the result.
A filter is requested after 4 empty results, plus one for each 8 KiB of its column's filter.

## Results

Two `hard` clusters of 10 MB without mirrors, with one coordinator, relay and voter, took the same load in turn for 30 s. They shared 11 cores with other work, at a
load average of 15 to 120, so the latencies mean little. Before is `70a53ad`, and after has the filters of `a06b388`. Nothing was tuned on these seeds, and no answer was wrong.

| 72 peers, seed 74, 60/s | Subqueries sent a query, of 66 | CPU ms a query, in six rounds | Of that at ordinary peers |
| --- | --- | --- | --- |
| Before | 50 to 52 | 39.8, 37.1, 49.3, 40.8, 31.3, 29.2 | 20.5, 18.5, 29.0, 21.2, 16.8, 15.4 |
| After | 31 to 32 | 33.9, 33.3, 30.2, 24.3, 20.7, 20.3 | 14.4, 12.5, 11.4, 8.0, 6.7, 7.2 |

In its third round, the earlier build failed 7% of its queries, and its relay's hit rate fell from 80% to 54%, for an unknown reason. That recovered only to 76%.
**So the first two rounds are the fair comparison: 39% fewer subqueries, and 10 to 15% less CPU time.**

| 32 peers, seed 73, 80/s | Subqueries sent a query, of 30 | CPU ms a query, in seven rounds |
| --- | --- | --- |
| Before | 25 | 29.2, 22.3, 18.7, 19.0, 13.1, 14.8, 15.2 |
| After | 19 | 23.6, 21.8, 18.2, 20.9, 13.6, 12.4, 14.8 |

**No gain in CPU time is shown at 32 peers.** Three simultaneous runs agreed within 0.5 ms. Most peers have the frequent senders there, and the relay's cache answers up to 89%.
The test takes 9% of the coordinator, about 25 µs for each subquery that passes the column filters, and that cancels the saving. 800 peers were not run.

## What remains

The test needs a goal's atoms, so it follows assembly, and decodes the subquery again, which is half of its time. If `GoalScreen` passed a cell's semi-join with its column,
an excluded subquery would need neither. Assembly was 12% of the coordinator. Lists of values are still shortened only by the column filters.

A warm query on the 64 peers took 30 ms before this change: 12.1 at ordinary peers, 10.6 at coordinators, 4.3 at relays and 2.7 at voters, whose largest part was still the JIT compiler.
Planning was 3.5 ms. So the largest cost was evaluating the relays' cache misses, under C1.

## At 800 peers

Three alternating runs on 32 EPYC threads: `hard`, the new seed 98, 1 MB, two mirrors, 1% down, 30 queries a second, 100 s after 120 s. The later commit also finishes plans in the background.
Its first run had three coordinators, because the fourth was among the members that were down.

| Build | p50, ms | p99, ms | Ordinary peers' CPU a query, ms | All CPU a query, ms |
| --- | --- | --- | --- | --- |
| `70a53ad5` | 101, 102, 96 | 907, 905, 817 | 64, 63, 60 | 371, 390, 363 |
| `b717bc16` | 106, 106, 101 | 1,006, 946, 840 | 55, 60, 51 | 413, 386, 369 |

**Neither change gains latency here, and each later run is slightly slower than its pair.** The peers save a tenth, but planning dominates. With 1 MB databases the filters can avoid
only a fifth of the subqueries. They stay for larger databases, and the background search for the retry that it makes complete.
