# The speed of a warm search

## Problem

At 800 peers of the independent workload, a coordinator spent 75% of its samples on planning, mostly on results that were already
memoized. A warm rewriting took 3 µs there, and 20 µs on the generator's `extreme` profile. Required is 100 ms for the p99 of a new query.

All figures are single runs on 8 virtual cores of a shared EPYC host, and repeats vary by a third. Only builds that ran side by side are compared.

## Roofline

A pointer chase on that machine takes 6 ns within 256 kB, about 200 ns from 4 MB, and 370 ns at 512 MB. The level-3 cache is in effect
absent, as it is among 800 JVMs. A search therefore costs its count of cache lines.

| 800 peers, mean for a query | Independent | `hard` |
| --- | --- | --- |
| Rewritings | 8,000 | 47,000 |
| Goals that no other contains | 1,300 over stored rows | 5,400 over stored rows |
| Floor with one cache miss for each rewriting | 2 ms | 10 ms |
| Floor for the widest 1% of the queries | | about 100 ms |

The goals are real. At a typical peer, the 70 goals of a query for ten columns differed in filters, lost columns, and the guards of three templates.

## Changes

| Change | Gain by itself |
| --- | --- |
| **Subqueries are assembled when they are sent,** and screened in parts. It replaced the cache of encodings. | None in a warm planner, where that cache hit: median 29 to 24, and 26 to 27 ms. It lets a [coordinator screen](routing.md) 800 peers without encoding any. |
| **A factor holds its own memos:** an array of transfers by rule, and its verdicts in one `long[]`. That is two dependent reads instead of nine. With it came sharper signatures, and each feature is tested once for a goal. | Independent network, queries 1,001 to 2,500: median 24 to 31 ms before, 11 to 15 after; mean 38 to 48 before, 21 to 24 after; memos 388 to 289 MB. The parts were not measured separately. |
| **Idle cores join a search after 20 ms.** | `hard`, 800 peers, 8 cores: mean 455 to 550 ms before and 150 to 270 after; p99 4.7 to 6.1 s before and 1.5 to 3.3 after. The process used about half as much CPU again. No gain in the median of the independent network. |
| The goal that a two-way link leads back to is tested first. No pass visits all edges any more. | Not measured alone. |
| A coordinator's young generation is 128 MB instead of 24. | Collections at 200 peers: 0.14 to 0.23 of a core before, 0.04 to 0.08 after. |

**Signatures.** A failed containment test was repeated with every factor that shared a table with the container. All rows of an
attribute-value table share one, so the premises, and with them the memo keys, grew with the product of the factors. On `extreme` these were two
thirds of all cold tests, and one premise would have sufficed for 95% of their successes. A signature now has a bit for each literal.

## What failed

| Design | Result |
| --- | --- |
| A search over *features*, each a factor with its columns, which unfolds each once in a search (commit `4596e02`) | Equal plans, and no faster on `hard`: medians of 24 to 41 ms against 21 to 29 at 200 peers. 15% slower on the independent network. A goal still reads about 50 scattered lines of the peer that it arrives at. |
| Expanding all waiting goals of a peer together, for locality | 9 to 38% more rewritings, and no gain. |
| Loops that touch a peer's memos first, so that their misses overlap | 10 to 60% slower. |

The wrong guess was that the work repeated within a search was the cost. Even at 40 peers, where everything fits in the cache, a rewriting takes 2 µs.
[A second try](feature-search.md) gained for wide queries.

## Not built

| Design | Why |
| --- | --- |
| All state in flat arrays of integers | Estimated from the counts at 1.7 to 4 times, for a second rewrite in packed form. That does not reach the target either. |
| Repairing plans after an edit | It needs the search's state, about 7 MB for a plan on `hard`. A heap holds 300 of those, which hit little more often than plans that live for one version. [Built later](plan-repair.md), without that state. |
| One plan with all columns for each asker, projected at the peers that match | It would make most queries cost a few milliseconds. But 800 askers need about 4,000 CPU-seconds of such plans before that, and the p99 is a cold one. |
| Planning as if no guard failed, and again exactly once one does | The generator's oracle has a third of our goals, because its names always parse. Real names do not, so the gain would be the benchmark's alone. |
| A bound for each column that shows that no further goal can add a cell | Behind lossy chains no path reaches the bound, and one such peer needs the whole search. |
