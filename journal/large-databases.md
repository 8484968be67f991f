# Databases of 2 GB

## Problem

40 peers with 2 GB each refused 83% of 400 queries/s ([real-machines.md](real-machines.md)). We blamed the generator
alone, which was half of the cause.

## Method

40 peers of `generate --seed 1` on 6 cores of a shared machine, with the full mix at 100 queries/s and no churn. One
ordinary peer of each layout family had 2 GB, in the page cache. The figures are that process's share of a core over
20 s, from one run each.

| Evaluator | Generator | Flat | Normalized | Linked | Attributes | Natural keys | Network's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Old | Old | 2.3% | 2.8% | 14.0% | 12.4% | 48.2% | 96 ms |
| New | Old | 2.0% | 2.8% | 13.3% | 10.6% | 18.2% | 59 ms |
| Old | New | 2.1% | 2.6% | 2.5% | 2.4% | 4.0% | 52 ms |
| **New** | **New** | 1.9% | 2.3% | 2.4% | 2.3% | 7.4% | 53 ms |
| Peers with 10 MB in that run | | 1.2% | 1.7% | 1.9% | 2.0% | 2.5% | |

The 7.4% is worse than the row above it, and was not examined. That peer ran about as much SQL in both runs.

## The generator

Every filler letter went to one of the persons that queries ask for. At 40 peers each such person sent 53 letters in the
whole network, but received about 280 at every large peer. Three families store senders and recipients in one table, and
read a page for each of those rows to test its role. So the cost grew with the file and with a smaller network.

Letters from number 64,000 on now go to filler persons. The bound leaves the main benchmark as it was: 35 files of 10 MB
were compared, and are identical byte for byte. The change makes the 2 GB workload lighter. A name that does have 280 rows
at a peer still costs it about 2 ms, as the second row shows.

## The evaluator

The peer with natural keys read 5.7 MB a subquery, where 280 rows explain 1.1 MB. Rows were shared between goals only if
they fitted a read-ahead buffer of 64 KB. Past that, each goal filled the buffer, tried its other indexes, and read the
first one again from its start.

A lookup by key or prefix now buffers 512 KB, and its cursor stays open while other indexes are tried. That peer then read
1.0 MB a subquery.

Not built: testing the role in SQL. It would save converting the rows, 28% of the old profile, but not reading their pages.

## Larger filters

A filter was at most 256 KB, and a column with more than about 100,000 names got none. Filters are now sized after their
hashes are collected, up to 2 MB. On the same files, the flat peer then received 42 subqueries a second for 61, as many as one with
10 MB. The other families hold most names of so small a network as recipients, and gained little.

At 200 peers and 400 queries/s, the five large peers received 58 to 124 subqueries a second, and five small ones 47 to 121.
[docs/databases.md](../docs/databases.md#indexes) has their CPU time.

A relay keeps summaries in a sixth of its heap, 128 MB by default, which holds about 30 peers with two full filters each.
A column with more values gets no filter, but the relay still keeps the peer's repeated results.

## Lookups by the size of the file

Median milliseconds for a query of one person's letters, with three joins:

| SQLite file | Letters | No row, warm | 10 rows, warm | No row, cold | 10 rows, cold |
| --- | --- | --- | --- | --- | --- |
| 19 MB | 33,000 | 1.3 to 2.1 | 2.0 to 3.2 | 1.8 to 2.5 | 4.3 to 5.3 |
| 1.9 GB | 1.8 million | 1.4 to 2.2 | 2.2 to 3.5 | 2.1 to 3.0 | 5.9 to 7.2 |
| 39 GB | 35 million | 1.3 to 2.3 | 2.3 to 3.5 | 2.1 to 3.2 | 6.9 to 8.1 |

The ranges cover three rounds of 300 different persons, asked one at a time through `POST /v1/query` at the file's peer in
a network of three, on 4 cores of a shared AMD EPYC virtual machine. "Cold" drops the file from the page cache before each
query. No p99 was above 18 ms. At 39 GB, `ORDER BY ... LIMIT 100` on an indexed column read under 0.5 MB of the file.

The scan of `peer init` took 10 s for an SQLite file of 1.7 GB with 15.6 million rows, and 9 s for a MariaDB table of 2 million rows, on a shared machine.
