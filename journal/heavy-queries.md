# Heavy queries

## Problem

A query without a condition asked every peer for 250,000 rows, the limit of the whole answer. The network thus read and
shipped all its tables, and the coordinator discarded nearly all of it. Such a query also ended with many timeouts, which
admission control took for a collapse, so it cut everybody's limit to a quarter. Beside eight of them in 20 s, only 42% of
the lookups on 200 peers with 4 shared cores were complete.

The roofline is one answer's rows, plus a constant for each peer to learn that it has many.

## Design

- **Probes.** A peer sends its rows only if it has at most 256, and otherwise none. It is then asked for at most 4,096,
  and then for all. A lookup pays nothing. A peer with 100,000 rows pays two round trips and 4% more rows.
- **Requests start while their rows would fit.** A fixed window would have put 20 slow peers with 300 rows each in a row.
  With the middle probe, 61 of them run at once.
- **An overflow is reported before its round ends.** Otherwise one stalled peer would use up the deadline in the first
  round, and every peer with 257 rows would be lost with it. Reserving a quarter of the time would have dropped slow peers early.
- **A second permit** from 20,000 rows on bounds the large queries of one asker. They give no load signal.

## Measured

40 peers with 10 MB on 40 one-core machines, 50 lookups a second, and a query for all letters every 3 s with a timeout of
5 s. Each row adds to the one above. The second also has the first changes of [admission.md](admission.md#forty-machines),
so the probes and the permit were not measured apart.

| Change | Lookups complete | Their p99 in each 10 s | Heavy queries: partial, 429, 503 |
| --- | --- | --- | --- |
| None; one run of 20 s | 92% | 3.8 to 4.1 s | 0, 2, 8 |
| Probes and the second permit; one run of 20 s | 100% | 1.0 to 1.3 s | 0, 3, 7 |
| Small first blocks, and time to merge; two runs of 40 s | 100% | 0.2 to 1.6 s | 15, 2, 5 |

## What went wrong

- **A probe of 256 rows cost seconds.** The guess was that the coordinator's merge was slow, but a profile put 43% of
  the samples in the evaluator and 5% in the query pipeline. A block join filled 8 MB before it produced its first row. A probe's
  blocks now begin at twice its row limit, and grow fourfold.
- **100 rows a millisecond is too fast for one core.** There the collector and the compiler each took about twice the CPU
  time of the query's thread, and an answer of 250,000 rows took over 10 s. The assumed rate is now 25 for each core.
- **The coordinator waited for more rows until a tenth of the time was left,** which did not suffice to merge those that it
  had. It now stops waiting earlier.

## What is left

The rate is a constant, so a quarter of the heavy queries still end in 503 on one core.
