# Records and filters that outlast a commit

## Problem

A commit ended a live member's summary, its filters and its cached records at every coordinator. With one commit a minute at each member, the cache could not fill. After each commit the member also got every query
until it had rebuilt its filters one by one, and the coordinator had fetched them.

## Design

The member names the changed rows, and the coordinator tests each cached fetch against them. `ChangeImpact` has the argument.

| Choice | Reason |
| --- | --- |
| The member compares hashes of rows | The peer never writes the database, so it has no triggers. A checkpoint can overwrite the log before it is read. |
| It first compares checksums of leaf pages, which `dbstat` names | A scan of 10 MB took 200 to 280 ms, or 7 ms a query at the benchmark's rates. The pages take 10 to 50 ms if no row has changed, and no code parses SQLite's format. |
| A deleted row is a 16-bit hash of each cell | The member keeps no copy of its rows, and the coordinator has only some columns of a row. |
| The coordinator follows a locator's joins from the inserted rows, with ordinary subqueries | A new link can give an old person a first letter. Only the coordinator knows the joins. |
| Only the last change is kept | A longer log would send rows that have been withdrawn since. A coordinator that misses a state loses that member's records. |
| A request for the summary waits for the scan | The coordinator needs no second signal, and never adopts a summary without filters. |
| The first scan runs at the start, and builds the filters of the indexed columns | At first it ran with the first commit. In a run of two minutes, that is nearly half of the commits. |

Not built:

- **Repeating the cached fetches at the member.** It works at any size, but 2,000 fetches of 0.3 ms at each commit are 8 cores at 800 members. Fetching on demand is never more work.
- **A read set with each result.** A word or a range would depend on its whole column.
- **Filters of semi-joins.** They would need a join for each inserted row.

## Large members gain nothing from it

The hashes take 16 bytes a row and 2 a cell, within a sixteenth of the heap: about a million rows. A larger database is scanned once, up to that limit, and then behaves as before, as does a server.
Hashes on disk would raise the limit only about tenfold, since the pages take 2 ms a megabyte at each commit. A member of 2 to 40 GB that is often written must publish snapshots.
While a writer keeps commits in a `-wal` file, the scan reads all rows.

## Measurements

100 live peers, one coordinator and one relay on 8 shared cores, 50 queries a second, a commit a minute at each member. The last 60 s of 150 s count, or of 120 s for `hard`. Each row is one run at a load average of 100 to 200, so
trust the counts more than the times. All figures but the first two columns are for one query. The answers of `hard` were checked, and none was wrong. Of `irregular`, only their form was.

| `irregular` | Complete | p99, ms | Candidates answered from the cache | Assembled subqueries | Summary bytes | CPU ms: all; members' evaluation |
| --- | --- | --- | --- | --- | --- | --- |
| `ece584dc` | 56% | The timeout | 25% | 2.2 | 1,078 | 136; 83 |
| `0d1dc118`: records and filters are kept | 82% | The timeout | 34% | 1.3 | 186 | 145; 86 |
| `2cd49804`: also [words by row id](live-words.md), and other work on the cache | 100% | 147 | 52% | Under 0.2 | 287 | 42; 8.5 |
| `517b5ef1`: also the first scan and the pages, and other work on fetches | 100% | 98 | 63% | Under 0.2 | 228 | 29; 4.2 |

| `hard`, 10 MB | Complete | p99, ms | From the cache | Assembled | Summary bytes | CPU ms: all; members |
| --- | --- | --- | --- | --- | --- | --- |
| `ece584dc` | 97% | The timeout | 54% | 2.2 | 5,977 | 66; 29 |
| Kept records, with a scan of all rows | 99% | 2,401 | 63% | 0.8 | 1,089 | 85; 41 |
| `517b5ef1`: with the pages | 100% | 366 | 67% | 0.3 | 779 | 69; 32 |

**Kept records alone saved no CPU time.** The guess that commits were the main cost on `irregular` was wrong: scans for words were. On `hard` the first run was slower and probably batched more, with 50 wake-ups of members a query against 64.
A commit of the independent workload, which adds a letter by a queried person, outdated 1% of that member's cached fetches.

## Checks

`LiveCommitTest` compares kept records and filters with the member's own results after random commits. It passed 2,000 commits, and failed for each of five removed rules.

One history check of 12 live members on three engines found no wrong row, version or state in 9,704 answers. It had one violation of promise 4: a PostgreSQL member timed out without a fault of its own, while all five voters
were starting on the loaded machine. The cause was not established.

## The regression of the first runs

At 800 peers, the independent workload's p50 had risen [from 104 to 399 ms](first-engine-runs.md). That workload commits once a second in the whole network, so commits were not the cause. At 200 peers and two coordinators,
the members evaluated no more requests than under `597893b4`: 21 to 26 a query against 25. With one coordinator in place of four, `ece584dc` had a p50 of 131 ms at 800 peers. So most of it was each coordinator's own cache and memos.

## The sweep

Three changes follow from reading the code. None was measured at a rate at which it matters.

- A relay set its interval by the rate of calls, which falls as the cache fills. A sweep now reports how many queries it serves.
- Every call that had seen a sweep pass, and asked under half of a group, was sent early. A slow coordinator thus caused more messages. `UrgentBudget` bounds them, and the repeated reads of a member that has committed now go early too.
- At the longest interval a relay held its reply for 415 ms, and a coordinator took it for silent after 300 to 400 ms. The hold is now at most 265 ms.

A check still costs a member about 0.2 ms, which is [mostly the wake-up](transport.md#direct-calls-after-the-handshake). It was not made cheaper. The sweep already began at a query's arrival, and served all its rounds.
