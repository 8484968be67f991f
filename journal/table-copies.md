# Copies of small tables at the coordinator

## Problem

The [record cache](compact-cache.md#the-floor) has a floor: the first query for a value asks every member that has it. At 800 peers a query still sent 30 to 80 fetches after minutes, and the members took
16 to 33 ms of its CPU time. A member of 1 MB so got thousands of fetches, where reading all its rows costs as much as about 50.

Earlier entries rejected reading ahead, because it "converges to a copy of a small database and gains nothing at a large one". Both are true. **This design gains nothing at members of 2 to 40 GB,**
and `-Dpeerquery.copyTables=false` shows what those can expect.

## Design

| Choice | Reason |
| --- | --- |
| Each fetch earns its member a credit of 200 rows, and the tables of a fetch are scanned once the credit covers their estimate | No size has to be known, and the scans cost about as much as the fetches so far. The first limit is 8,192 rows, and the second 65,536. Each failure multiplies the estimate. |
| A scan is an ordinary subquery for the columns that fetches have needed | Members need no new code, and long texts that no query reads stay where they are. |
| Rows stay packed, and indexes are arrays | The collector sees a few objects for each table. Decoded rows were estimated at three times the memory, and were not built. |
| A copy belongs to the cache's state of its member | So every rule that drops cached records drops it too. A commit keeps the tables that have not changed, and [updates those that have lost no row](member-costs.md#copies-after-a-commit). |
| A lookup in a copy earns a quarter of the credit | A member that commits all the time is not scanned more than its queries repay. |
| Indexes of terms are built in the background, after a miss | One query can meet a new column at hundreds of members. |
| Filters are [requested](routing-index.md) only once a scan has failed | A copy makes them useless. On `varied`, the summaries of the first 1,000 queries fell from 252 to 76 MB. |
| Copies take at most two thirds of the records' budget, in the order of arrival | The rest serves large members. No copy is evicted for another. |

## Method

A harness ran the real stream from cold through the planner, executor and dispatcher, against 800 snapshot members in the same process, over TLS. Figures are means for one query in single runs on tuning seeds.
The load average was 60 to 150 on 32 threads, and one build varied by a quarter, so trust the counts. The members had C2, which understates their cost.

| Network, queries | Build | Fetches | Assembled subqueries | CPU ms: members; execution | Cache, MB |
| --- | --- | --- | --- | --- | --- |
| `varied` 3, 3,001 to 4,000 | 520b8552, on a busier machine | 52 | 0.5 | 44; 35 | 478 |
| | With copies | 0.4 | 0.07 | 2.8; 19 | 1,013 |
| `irregular` 112, 2,251 to 3,000 | With copies | 1.2 | 0 | 1.9; 29 | 386 |
| `hard` 61, 1,601 to 2,400 | With copies | 1.0 | 0.02 | 2.3; 28 | 495 |
| `regional` 7, 2,101 to 2,800 | With copies | 3.7 | 0.18 | 23; 34 | 784 |
| | Also near words, and changes 2 and 3 below | 0.7 | 0.18 | 7.7; 23 | 761 |
| 10 `hard` members of 100 MB, the first 4,500 | Without copies | 1.44 | | 4.8; 2.0 | 2 |
| | With them: 166 scanned rows a query, nearly all wasted in the first 1,500 | 1.42 | | 7.4; 2.3 | 2 |

The scans read about 8 million rows in the first 1,500 queries, at about 4 µs each for the coordinator. Each coordinator makes its own.
In a cluster of 66 live `varied` members with a commit a minute each, a commit cost each coordinator a scan of about 3,300 rows. That was before copies were [updated by a lookup](member-costs.md#copies-after-a-commit).

## Other changes

| Change | Gain by itself |
| --- | --- |
| 1. `Vocabulary` in place of hashed postings | 0.6% of the queries of `regional` have a near word, such as `Brandmeyer~`, which made all 800 members scan. Sorted words also find those, and the parts of `LIKE '%text%'`. This is the fall in the members' time. |
| 2. Latin characters skip the general speller, also in a text with an umlaut | With 3, `Domain.contains` fell from 17% of the execution of `regional` to 6%. |
| 3. A page rejects a record by its unfiltered sort value, and a filter remembers its last rejected value | Not measured apart. |
| 4. `SharedLoop`: up to three idle threads join a dispatch after 25 ms | On `varied`, the p99 of the query thread's CPU time fell from 152 to 73 ms. With 12 ms it was 59, but the helpers took part in most queries, and each repeats the inversions of the filters. |
| 5. Lookups in `RecordStore` share a read lock, and a writer adds its rows before it takes the lock | Not measured. At 800 peers, threads had waited 25 s in 32 s for the monitor. |
| 6. The first goal of a record tests its conditions before it converts cells; members' names are interned | Neither showed above the noise. |

## What failed

- **A memo of each record's sort key.** A page of `varied` spends a third of its evaluation on records that it then rejects. But a member had about 5 factors and 11 conversions for its date, the memos outgrew a quarter of the copy's size,
  and 71% of the lookups missed. The time did not change. 4d325540 has the code. Keys by stored column and conversion would need fewer memos, and were not tried.
- **Copies starved the summaries.** A summary was fetched again only after requests to its member, and those had ended. An empty lookup now counts as one.

## Checks

No complete answer differed from that of 520b8552 in 3,982 queries of `varied`. Clusters of 24 `hard` members with 3 commits a second, live and with a publish every 15 s, gave no wrong answer in about 2,300 queries each.
The random networks evaluate each fetch on a copy too, and `LiveCommitTest` does so after each commit.

## What is left

The coordinator's profile is flat, and mostly cache misses. On `varied`, evaluating records is 45% of the execution, the planner's last step 15%, the summaries 12%, the lookups in copies 11% and planning the fetches 9%.
