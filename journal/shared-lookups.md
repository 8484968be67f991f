# Shared goals and shared lookups

## Problem

At 800 peers a query sends 100 to 230 subqueries that a summary cannot exclude. Each goes to a small JVM with the C1 compiler alone,
and most are new to it: on the hard generator only 5 to 7% repeat an earlier subquery with the same values. The budget for the whole
system is 50 ms of CPU a query, and 20 ms with snapshots.

A replay of the hard generator's old rates took 1.4 ms a subquery, with 16 goals on average. The profile was flat. Index nested loops
had 33%, block joins 23%, decoding 17%, and SQLite's steps 10%. Each goal looked up, tested and converted each record again.

## Method

One process planned a query mix and recorded every subquery that exact column summaries would not exclude, with its list of values
shortened likewise. Another replayed a sample of the peers on their databases, and measured thread CPU time.

| Recording | Network | Queries | Goals a subquery |
| --- | --- | --- | --- |
| Tuning | Hard generator at the rates now called `extreme`, 100 peers, seed 11 | 2,303 | 16 |
| Extreme | The same with seed 12 | 1,271 | |
| Hard | Hard generator, 800 peers, seed 32 | 1,636 | 6 |
| Independent | The independent generator, 800 peers, Zipf-distributed persons and askers | 5,647 | 1.2 |

Only the first was used for tuning. The machine had a load of 100 to 500 on 32 cores, so equal runs differ by up to half. Counts are exact.

## One pass for all goals

The encoder identifies atoms by how they join the record's row, so that all goals share them, and then interns expressions, parts and
groups. The peer walks the shared atoms once for each record, with a bit mask of the goals that still hold.

µs a subquery at the peer, with C1 alone; variants ran at the same time, in up to three rounds:

| Version | Tuning | Extreme | Hard | Independent |
| --- | --- | --- | --- | --- |
| Each goal by itself, with the peer's lookup cache | 1,355 | 1,790; two rounds timed out | 377, 415, 318 | 130, 180, 199 |
| Merged goals and the tree join | 397 | 397, 364, 354 | 225, 235, 293 | 208, 158, 216 |
| ... without the peer's lookup cache | | 399, 407 | 312, 210, 220 | 238, 194, 190 |
| Bytes a subquery, before and after | 3,592; 933 | 4,812; 1,079 | 1,446; 657 | 141; 146 |
| kB allocated, before and after | 386; 58 | 723; 72 | 109; 45 | 23; 26 |
| SQL executions, in the three versions | 6.1; 7.1 | 6.2; 7.2; 17.7 | 4.5; 6.3; 9.1 | 0.9; 4.5; 10.5 |

The format and the join were not measured apart; decoding fell from 17% of 1,355 µs to 9% of 397. On 13,767 subqueries of the extreme
recording, without their limits, the old and the new evaluator gave the same rows after subsumption.

A subquery with one goal gains nothing, and probably loses a fifth. The old join went to batched probes after 32 rows, and the tree
join looks up each row. Batching its lookups step by step would cure that, and would let database servers use it; that is not built.

| Option | Result |
| --- | --- |
| A flat integer array as the encoder's hash table | 44 µs a subquery for 49, with C2. Not worth a second hash table. |
| Cheaper encoding | Missed: 52 µs for 56 on the tuning recording. Reading the goals is most of it, so only a planner that emitted merged goals would gain. |
| Interning parts across subqueries | Not built. Functions and domains are cached by their bytes; the rest of decoding is a list of integers. |
| Splitting goals into factors, each evaluated once for a record | Not built. The encoder would have to put each factor in a canonical form, which costs more than naming atoms. |

## Lookups at the relay

A peer's reply carries the lookups that it read, and the relay runs the same evaluator on them. An earlier prototype of this took the
peers' CPU from 10.4 to 7.1 ms/s, and cost the relays 21%.

Share of the subqueries that no peer sees, in the second half of each recording, without commits:

| Cache | Tuning | Extreme | Hard | Independent |
| --- | --- | --- | --- | --- |
| Results, each kept at its first occurrence | 7% | 5% | 5% | 51% |
| Lookups with the subquery's own columns | 67% | | | 68% |
| **Lookups with all columns that recent subqueries used** | 71% | 66% | 79% | 87% |
| ... and probes that overflow on them | 71% | | | 88% |
| ... and results too | 71% | 66% | 79% | 88% |
| Lookups at each of 7 coordinators, on a sample that gave 87% at the relay | | | | 75% |
| µs of a hit, with C2 | 69 to 72 | 121 | 59 | 14 to 37 |
| Bytes that a miss adds to the reply | 710 | 690 | 560 | 1,800 |

The recordings are 3 to 14 s of the full load, so these are the rates soon after every member has committed. A relay held 50 to 320 kB for
a peer. Results add nothing to lookups, so their cache was deleted, and so was the peer's own cache of lookups.

The wrong guess was that a connector session over the stored lookups would be the simplest way to reuse the evaluator. It would have had
to interpret probes and unconverted values. `RowFetcher` already kept converted rows by lookup, so the stored ones went behind it. The relay gets a
byte of index information for each column, and so chooses the peer's plan. With another plan it would miss for ever.

On a cluster: 100 peers of the simple profile, seed 31, with snapshots, 2 relays, and 80 queries/s for 50 s after 70 s of warm-up. The three
variants ran in turn, twice. No answer was wrong. The hard profile at 100 queries/s was tried first, and the overloaded machine refused 93%.

| Cache at the relay | CPU a query, ms | Ordinary peers | Relays | SQL executions, each peer and query | Refused |
| --- | --- | --- | --- | --- | --- |
| None | 46.5, 60.0 | 24.7, 30.8 | 3.3, 4.9 | 4.9, 4.8 | 6%, 1% |
| Results, with the peer's lookup cache | 38.2, 45.4 | 15.0, 20.5 | 3.0, 3.8 | 1.2, 1.8 | 36%, 5% |
| Lookups | 29.5, 30.5 | 8.8, 9.3 | 5.0, 5.4 | 0.5, 0.5 | none |

Foreign load disturbed the first two rows: their voters took 4.0 to 6.0 ms against 3.2. So the table overstates the gain in CPU time, and
its refusals are not the variants' fault. Live members and 800 peers were not run.

## What still reaches the peers

- Date ranges seldom repeat: 2 to 8% hits on the hard generator, and 42% on the independent one. A stored range does not serve its subranges.
- On the independent recording, a third of the peers' remaining time went to probes that overflowed, such as `kind IN (...)` as the first
  side of a join. They report no lookups, so they repeat until the coordinator's statistics learn of the column.
- Before lists of values were shortened to each peer's summary, the same recording took 809 µs a subquery, two thirds of it in probing
  thousands of absent shelfmarks.
