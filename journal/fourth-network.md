# The first run on a fourth network

## Problem

The generator in `bench/varied` was written from the contract and the manual, without knowledge of the engine. Its first run **completed 2.5% of the queries**, where `irregular` reaches 95%.
That was e2b6e71d with seed 201, 800 peers, snapshots with two mirrors and 400 queries a second, on a host that stole about 13% of the CPU time.

The members were the limit. Their `subquery` threads took 6.3 cores, `subquery-slow` 2.8 and their event loops 6.0. An answer had 461 candidates, 221 fetches and 3.8 assembled subqueries.
On `irregular`, nearly all fetches run as [index lookups on the event loop](member-fetch.md).

## Method

A cluster of 48 peers (seed 3) with snapshots, one coordinator and no mirrors got the same 1,848 queries in 45 s from a cold start, once before and once after the change below. The base was d3c12381.
A temporary patch logged the filters, probes, rows read and thread CPU time of each attempt at a member, and the reason for each assembled subquery. These are single runs on 16 shared cores.
The times cover the evaluation without the transport, and include the attempts that used up their time slice.

## Causes

**Filters on a date were 13% of the requests and 79% of the members' evaluation time.** About 3% of the queries ask for a page of a few years, and name no person.
No summary excludes a range of years, so each goes to every member that has dates. A scan took about 30 ms, and a lookup of a name 0.3 ms.

| Filter of the request | Requests | Scans | CPU, s | Requests after | Scans after | CPU after, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1. A range of `CAST(PERIOD(...) AS DATE)` | 395 | 373 | 11.2 | 0 | 0 | 0 |
| 2. `LIKE '%.1790'` on a date that is converted to `dd.mm.yyyy` | 196 | 184 | 6.8 | 6 | 6 | 0.2 |
| 3. A range of a date that is stored as `dd.mm.yyyy` | 329 | 329 | 9.7 | 329 | 329 | 10.7 |
| 4. Overlap with a pair of start and end columns | 311 | 0 | 2.8 | 311 | 0 | 2.9 |
| 5. Overlap with the value column of an attribute-value table | 68 | 0 | 2.5 | 84 | 0 | 3.4 |
| 6. Overlap with another text column | 507 | 0 | 1.9 | 618 | 0 | 2.3 |
| 7. Other conversions of dates, mostly of an integer to a date | 22 | 22 | 0.4 | 22 | 22 | 0.5 |
| A range of a date, year or period column | 897 | 0 | 0.9 | 1,149 | 0 | 1.1 |
| Words | 5,787 | 0 | 4.8 | 5,787 | 0 | 4.9 |
| Values, such as names | 12,793 | 0 | 4.2 | 12,797 | 0 | 4.2 |
| Assembled subqueries | 55 | 0 | 0.7 | 55 | 0 | 0.8 |
| All | 21,360 | 908 | 45.9 | 21,158 | 357 | 31.0 |

- **Restarts.** A scan starts on the event loop, again on `subquery` and often a third time on `subquery-slow`. These 1,124 abandoned attempts took 10.0 s, and 618 took 6.7 s afterwards.
  The two threads completed 4,024 requests, and 2,297 afterwards. A fetch also leaves the event loop whenever a task is queued.
- **Empty fetches** were 3,412, or 16%. About 1,600 test two values, such as a surname and a forename, which the summary tests separately. About 1,160 test words, and 560 one value.
- **Assembled subqueries** all followed a fetch that exceeded its row limit, and all were for word searches. No plan lacked a record plan or a locator.
- **Wrong guess: that conversions of names or identifiers have no preimage.** None of them caused a scan.

## Change

Causes 1 and 2 got preimages in `DomainPushdown`:

- The canonical spellings of periods sort by their first day. So a text range of `PERIOD(start, end)` whose bounds begin with years gives a period that `start` overlaps.
- A pattern that ends with a template's last separator and a literal fixes the last part. So `%.1790` becomes the prefix `1790-` of the stored date.

They were measured together. The members' evaluation fell from 45.9 to 31.0 s, the CPU time of all processes from 68 to 56 ms a query, and p99 from 368 to 243 ms, all with the logging.
`bench-engine --compare` found the answers of 250 queries with dates equal to those of ece584dc. **The change was not measured at 800 peers.** It removes a third of one cost, and is unlikely to make that network hold the rate.

## What is left

[Indexes of converted values](value-indexes.md) have since removed causes 3 to 7 and the restarts.

| Cause | It needs |
| --- | --- |
| 3 | An index on the converted value, which a snapshot could build on request as it builds the filter of a semi-join. A preimage is not enough: `04.03.1780/1795` also converts to a period that overlaps 1790. |
| 4 | A lower bound for the start, from the longest period in the table. Each of the two ranges is open, so a fetch reads about 1,300 rows. |
| 5 | A probe that also has the attribute's code. The probe returns every text that is not a plain date, which is about 7,700 rows at each of the two such members. |
| 6 | An index of the spellings that are not plain dates. SQLite now tests every entry of the column's index, in about 3 ms. |
| 7 | The simplifier can drop a cast of an integer's text to a date, which is always NULL. |
| Restarts | A fetch whose access path is a scan can skip the attempt on the event loop. |
| Empty fetches | A filter of the pair of name columns. |
| Pages of a range | A bound on the sort column from the first replies or from the summaries, so that not every member sends all its records of the range. |

The 461 candidates and 221 fetches of an answer at 800 peers were not analyzed. A query here had 12 requests.
