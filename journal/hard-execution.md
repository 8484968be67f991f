# Execution on the hard generator

## Problem

The factor planner and the hard generator first ran together on 48 peers at 10 queries/s: 27% of the answers were complete,
and none was wrong. A trace of each dispatch, in one process, showed five causes at the peers.

1. An `ILIKE` prefix that began outside ASCII, or that passed through a reformatted name, scanned the table in Java at every
   peer. So did a date range on dates stored as text.
2. A goal's constants, such as a role, counted as selective. A join therefore probed every peer for all its letters.
3. A subquery has up to 82 goals that differ in filters and lost columns. Each read the same rows again and sent its own copy of
   each record. The copies overflowed probes and filled pages, so that one first page took 26 dispatches.
4. Decoding subqueries was 26% of a peer's Java samples, since each goal repeated its functions.
5. At a member keyed by authority number, a query with a sender and an optional recipient had 6 joins over 8 root goals.

## Method

One process recorded the dispatches of the benchmark's mix at 48 peers with 2 MB each, and compared every answer with the oracle.
Another replayed them on the evaluators with the C1 compiler alone, as on an ordinary peer. CPU is that of the second pass, for
all peers together. Variants ran at the same time, once each, on a machine with a load of 50 to 85 on 32 cores. The counts are
exact; the times show ratios at best. No alternating runs on a cluster were made.

## Changes

Seed 1, on which they were tuned; 250 queries; means for one query.

| Each step adds to the earlier ones | Peer CPU | Rows sent | Subquery | Root goals | Dispatches |
| --- | --- | --- | --- | --- | --- |
| 1. Patterns and date ranges reach the indexes and the Bloom filters. Before, a name prefix took a second on average, or timed out. | 82 ms | 589 | 3.5 kB | 2.0 | |
| 2. Constants are not selective, and one component is probed first. All rows of this table were replayed with it; by itself it removed the join queries' timeouts. | | | | | 2.4 |
| 3. Goals share their rows, a result omits subsumed rows, and a page tries the other indexes before its ordered sample. | 66 ms | 265 | 3.5 kB | 2.0 | 2.4 |
| 4. Functions and domains are defined once, the header names only filterable columns, and two-part templates have a fast path. | 53 ms | 265 | 1.9 kB | 2.0 | 2.4 |
| 5. Outer joins share a root goal, and pages omit subsumed rows. | not replayed | 195 | | 1.5 | 1.6 |

On seed 5, with 400 queries, steps 4 and 5 together took the CPU from 45 to 28 ms, the rows from 168 to 144, the subquery from
2.8 to 1.6 kB, and the dispatches from 1.7 to 1.4. The parts of one step were not measured separately.

On a cluster of that second network, with writes and edits at 10 queries/s, all 400 answers after a minute of warm-up were complete
and right, with a p50 of 41 ms and a p99 of 351 ms. The CPU a query was 161 ms, of which 46 at the ordinary peers; at this rate it includes
much compilation and idle cost. In the first 20 s of the cold cluster, 18 of 192 queries timed out or were refused.

**Patterns.** A pattern passes through a template, since a text matches that in one way only: `therese łew%` on a stored
`Surname, Given` becomes `łew%, therese`. Conditions on the parts of one text combine into a point. SQLite tests a superset of the
pattern on the index entries, with a wildcard for each character that has several spellings. A surname after the given name still
scans the index. The Bloom filter therefore holds every case-folded word, so that only peers with such a word do that.

**Probes.** The coordinator remembers for each filtered column of a layout at how many peers its last probe overflowed. The first
query with `kind = ? AND title LIKE 'About %'` still pays for a wrong guess.

**Outer joins.** The half of an optional join that local columns attach stays an optional group, which outputs the join value. The
rows without the other half are then a projection of the same root goal, and the key case is one more alternative. This needs no
outer join operator: the coordinator evaluates both inner joins on one table, and subsumption removes the padded rows. The 8 root
goals became 4. The first version gave a wrong first page, because a join had two outputs for one column and the page order read
the other one; `JoinPlan` now refuses that.

## Not built

| Option | Why |
| --- | --- |
| A dictionary of distinct values in memory, for patterns | Large files and servers would still need the SQL route, and each commit drops it. |
| Relays send only the bind values that pass a peer's filter | An earlier prototype halved the peers' CPU with it (25.9 to 13.5 ms/s). It needs a selection for each peer, and is still open. |
| Relays cache index lookups, and evaluate subqueries on them | That prototype: 10.4 to 7.1 ms/s at the peers, and 21% more at the relay. Since built: [shared-lookups.md](shared-lookups.md). |
| Larger Bloom filters | Noise in that prototype. |

What remains at a peer is proportional to goals times records: each goal converts and joins each record again. Fewer goals, or
optional groups that the goals share, are the next step. In these runs planning took 88% of all samples.
