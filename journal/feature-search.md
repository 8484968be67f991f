# A search over numbered features

## Problem

On the `hard` profile at 800 peers, a coordinator took 420 to 450 ms a query, 60% of it in the search. About 1.2% of the queries did not finish planning within a
timeout of 2 s. [The first try](planner-speed.md#what-failed) at a search over features had gained nothing.

All figures are CPU time of one thread, on network seed 61, on which the changes were tuned. Builds ran side by side on a machine with a load of 60 to 120,
and each figure is the best of two to four passes. Repeats vary by a fifth.

## Counts

| In one search | A typical query | The widest of 700 |
| --- | --- | --- |
| Rewritings | 45,000 | 460,000 |
| Features at all peers | 38,000 | 131,000 |
| Unfoldings of a feature | 84,000 | 319,000 |
| Tests of a feature that read the shared memos, before and after change 2 | 62,000 and 46,000 | 1,773,000 and 861,000 |

A dependent cache miss took 175 ns from 2 MB on, and one of many independent ones 20 ns. The wrong guess, for the second time, was that a search reuses its features enough:
a typical one still unfolds two features for each rewriting, and each is about six dependent misses.

## Changes

Warm times in ms, for four queries by their rewritings. Each row adds to those above it. The blocks are separate runs, and each starts with its baseline.

| Build | 19,000 | 79,000 | 324,000 | 460,000 |
| --- | --- | --- | --- | --- |
| Goals of factors (`f38c195`) | 41 | 382 | 2,104 | 5,219 |
| 1. Goals are arrays of feature numbers, with one signature word | 29 | 258 | 1,296 | 4,189 |
| 2. Signatures of any length, and bit sets of decided features at each holder | 30 | 177 | 1,349 | 2,604 |
| Goals of factors | 35 | 373 | 2,012 | 4,850 |
| 3. A lock for each node, so that idle cores can join again | 39 | 236 | 1,281 | 2,968 |
| 4. The transfers of a goal's new features are prefetched | 31 | 200 | 1,105 | 2,397 |
| Goals of factors | 29 | 272 | 1,674 | 3,899 |
| 4, again | 31 | 231 | 1,118 | 2,571 |
| 5. The arrays of all neighbours are prefetched | 29 | 194 | 981 | 1,994 |
| Not kept: their further cache lines too | 27 | 158 | 961 | 2,112 |

So wide queries take about half the time, and small ones the same. The plans were equal in their counts of rewritings.

**Change 2** needs to know that a failure holds whatever else a goal has. A recipient's factor otherwise failed once beside each variant of the sender's, which reads the
same tables. One test with a copy of the container's own body decides that. It cost 2 of 62,352 prunings in one of ten queries, and 14% more memos.

**The anchor mattered more than all of these** for the queries that it hit. Where a name has three columns and the letter few, the person had the most factors and became the
anchor. The letter and all its joins were then one factor, which no other query shared. Counting the anchor's own columns as one direction first changed two such
queries from 81,000 and 62,000 rewritings to 11,000 and 9,400, and their first plans from 6.9 and 3.5 s to 33 and 188 ms. Three of 700 queries were of that kind. Among rows with as many directions, the largest table then replaced the count of factors. On seeds 62 to 64, with 900 queries at 100 peers,
that alone saved 21, 4 and 9% of the first unfoldings, and 29, 1 and 17% of the first containment tests.

## What remains

The widest queries have a date range and no required person. At one peer, 172 goals differed in which guard of a name or identifier costs the row, the name or the identifier, in five date
filters, and in whether a column comes from the row itself or from another row with its key. Each difference can change an answer.

The first such query of each choice of columns also makes 100,000 to 200,000 containment tests that no memo has, at about 15 µs each.

| Not built | Why |
| --- | --- |
| Features that all searches share, with their conversions | 170 searches met 290,000, and each further one 1,000 new ones. Without conversions there were 87,000. |
| Flat arrays for all shared memos | Estimated at seven dependent misses for a rewriting, or about 2 µs against 2.5 to 4. |

## Checks

`RandomNetworkTest` on 9,000 networks from seed 7,700,000, and on 2,500 others, gave no wrong row. One network with periods, seed 7,700,343, fails another promise: its network-scoped mappings are
recursive, and the answer is `partial` with `row_limit` at a healthy peer. Seed 7,312,275 did the same before this search. Neither is fixed.

## On a cluster

800 live peers, the new seed 96, 30 queries a second, 120 s after 120 s, beside a run of the whole test suite: p50 235 ms, 5.1% partial without an outage, 2.0% refused, and none wrong.
A query took 797 ms of CPU time, 424 of them at coordinators, whose samples were 70% search and 14% collector.

That build also has three changes that were not measured alone: a wide plan's subqueries are assembled on several cores, memo keys have a better hash, and a conversion of distinct variables is not simplified again.
[Later bounds](planner-bounds.md) show what a further rewrite could gain.

Three alternating runs on an otherwise idle machine of 32 EPYC threads, on the new seed 97, at 15 queries a second, each 100 s after 100 s. The later commit also has word searches and counts
in its mix, and eight relays for four. The first run of the earlier commit lost two cores to other tenants.

| Build | p50, ms | p99, ms | Failures of about 1,500 | Coordinators' CPU a query, ms | All CPU a query, ms |
| --- | --- | --- | --- | --- | --- |
| `f38c1958` | 248, 137, 139 | the timeout, the timeout, 1,499 | 65, 17, 14 | 572, 436, 407 | 1,096, 875, 878 |
| `70a53ad5` | 129, 125, 143 | the timeout, 1,078, 819 | 15, 2, 4 | 336, 324, 331 | 768, 767, 771 |

No answer was wrong. Date ranges were 13 of the later build's 21 failures. The ranges of the p99 overlap, so only the gain in CPU time is established.
