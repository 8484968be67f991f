# Joins across peers

## Problem

A join on shared columns combines rows from different peers, so the coordinator must evaluate it. One side is usually a
handful of rows and the other a whole table at every peer. A round to 800 peers costs tens of milliseconds, so both the
rows shipped and the number of rounds count. The coordinator has no statistics about any database.

## Options

The row counts come from `QueryExecutorTest`, whose dispatcher counts what it ships. For options that were not built,
they are the table sizes.

| Option | Result |
| --- | --- |
| Fetch each component with its own filters, then hash-join. Not built. | One round, but 5,001 rows where 2 are needed, and `row_limit` on real tables. |
| Bind join, ordered by the form of the filters | 2 rows, two rounds. It cannot tell `sender = ?` from `kind = ?`, and the wrong choice ships 5,000 rows. |
| **The same, with a probe when several components have indexable filters** | All are requested at once with a limit of 128 rows a peer, and the join starts from one that fits: under 200 rows. If all fit, the join takes one round. |
| Statistics in the registry. Not built. | They would change the graph version with the data, and would not know a given value's frequency. |

A component whose filters no other component can narrow is requested at once, so the branches of a star overlap. Each
root goal has one table for each query, which remembers the filters requested so far. The value case and the key case of
one query therefore share a component's round trip, and a recursive plan fetches only new values: 20 of 2,000 rows for a
reachability query. The fixpoint is naive, not semi-naive. Each pass repeats the local joins, which was the simpler thing
to prove right; deep recursions over many rows were not measured.

All rounds of a query are driven by its one thread, which drains a queue of replies. That needs no lock and no thread for
each join.

The probes were later made sequential; see [execution on the hard generator](hard-execution.md).

## Probes that stalled the whole network

The independent workload had [the same p99 for all kinds of query](second-engine-runs.md), and members that spent 10 to 15 ms a query on few requests. The suspects were pauses, restarts and edits.
A trace of every round, sweep and member task showed a stall of 3 s in a run that had none of them. About one query in 1,000 sent an unselective filter to every member, which took each 10 to 35 ms:

| Query | What happened | Change |
| --- | --- | --- |
| A name prefix, and two terms of a code list | The code list came first. Only connected components could follow, so all letters with those codes were loaded. | With up to 16 bindings, an unconnected component competes too. |
| A frequent name and a range of 45 years, at a peer keyed by shelfmark | The name exceeded the probe's limit at one member, so the range was probed at all. | Others are probed only if they did better before. An unknown filter or a range is first probed at 16 members. |
| The same | The rows of a probe that overflowed anywhere were requested again from all. | Only the members that overflowed are asked again. |

100 live peers, 60 queries a second for 40 s, seed 3, no faults or edits, one run each on 8 shared cores:

| | p99 | Failed | Member tasks that were stopped, per query | SQL executions per query |
| --- | --- | --- | --- | --- |
| Before | 1,647 ms | 2.4% | 0.12 | 76 |
| After | 65 ms | 0 | 0.02 | 44 |

Such a query costs in proportion to the network, and its sample does not. The three changes were not measured apart.

## Coverage when a round is skipped

If the first round finds nothing, the second has nothing to ask. Its peers contribute no row either way, so listing them
as covered would not make the answer wrong, but it would list a dead peer as covered. Those that no round has asked get a
request with an empty filter. In the usual case every peer took part in the first round, and this costs nothing.

## Deadlines

With one deadline for all rounds, one stalled peer uses it up in the first round, and the second round then loses every
peer. Each round of a multi-round plan now gets three quarters of the remaining time, and a peer that timed out is not
asked again.

## What went wrong

These were seen on 30 peers that shared 4 cores of a busy machine.

- A fixed tenth of the timeout for merging was too little. With `timeout_ms` 1,000, a partial answer of 71,717 rows took
  1.27 s. Merging, sorting and writing 240,000 rows took 1.9 to 2.4 s on that machine, so rows are now accepted only while
  they can be finished at 100 a millisecond.
- A profile put 43% of that time in the sort. An answer without `ORDER BY`, `LIMIT` or `OFFSET` is now sorted only up to
  10,000 rows. The same 240,000 rows then took 0.7 to 1.2 s (single runs, under a different load).
- The row limit first admitted the reply that crossed it. The join then overflowed and had to report all 30 peers. The
  reply that does not fit is now refused, and the other peers stay covered.
- Memory was first charged at each stage. Under a 96 MiB heap the fetched rows took the whole budget, and the join kept
  3,072 of them. A row is now charged for all stages on arrival: under 128 MiB, 60,000 of 120,000 rows are kept and their
  peer is covered.

`RandomPlanTest` compares 4,000 random recursive plans with nested loops, with pages of one row and batches of one to six
values, and checks on 2,000 more that a row limit keeps all that follows from the covered peers.
