# A record cache that holds the working set

## Problem

At 800 peers of `irregular`, a query sent about 190 requests, 15% of its candidates were cache hits, and [the network collapsed](first-engine-runs.md). The guess was that the cache
could not fill, because queries timed out. That was one cause. The larger one was that it was **full**: after 1,000 queries it held 915 MB by its own estimate.

## Method

A harness runs the real stream of queries through the real planner, executor and dispatcher, against 800 snapshot members in a second process, over TLS on loopback. It has no HTTP,
registry, mirrors or timeouts. It compares a digest of every answer with that of ece584dc: none differed in 20,000 queries of `irregular` and 2,000 of `hard`.
Counts repeat to about 1%. Times are from 8 shared cores at a load average of 60 to 170, and the same code varied by a third between rounds.

## Results

Means for one query of `irregular`, over the 2,000 queries before each mark. The budget was 1,092 MB.

| | Requests at 4,000 | At 12,000 | At 20,000 | Assembled at 20,000 | Cache at 20,000 |
| --- | --- | --- | --- | --- | --- |
| ece584dc | 119 | 112 | 106 | 3.8 | Full from 2,000 on |
| Its keys in an unbounded cache, simulated; without subqueries | 93 | 61 | 48 | | 24 million rows, 1.8 million keys |
| Rows stored once, wider keys, and word locators | 84 | 49 | 37 | 0.08 | 499 MB |
| The same with prefixes, at 9bb1534e | 80 | 47 | 35 | 0.08 | 490 MB |

At 9bb1534e a query's thread spent 12 to 14 ms in execution, with a p99 of about 90 ms; ece584dc spent 18 to 25 ms, and 125 to 175. About two fifths of that is the planner's last step.
The event loop went from 5 or 6 ms to 1.2 ms, and decoding adds 1.0 ms. The goal of 5 ms, and 50 at the p99, is missed.

`hard` needs 18 requests after 6,000 queries, with 46 MB. After 2,000 it held 20 MB, where ece584dc held 185 MB.

| Change | Reason, and gain by itself |
| --- | --- |
| A row is stored once for a member, as bytes in shared pages | The network has 5.1 million rows, and 20,000 queries fetch 24 million. This is the step from 106 to about 48. Rows are decoded for each use, at about 5% of the execution. |
| A miss is served by a wider key: one word or term of it, or any role | The step from 48 to 37, with the next row and the words of `SPLIT_PART`. They were not measured apart. |
| A word of a text that is made from several rows is fetched from each | These were 2.5 of the 5 assembled subqueries of the first 3,000 queries. The others exceeded the row limit, which rises as fewer members miss. |
| A word is also served by its prefixes | 59.0 to 56.3 fetches at 10,000. |
| A semi-join is derived from the locator | It was found by decoding the fetch, at 12% of the execution, and its verdict took 21 keys a query. Now 2%, and no key. |
| Replies are decoded and stored off the event loop | That was four fifths of the loop's Java time. With the kernel's, a request went from 66 to 40 µs. |
| A fetch may outlast its query by 1 s; hedges and retries after `overloaded` have one budget | Against the collapse. Not measured by itself. A cluster of 200 then sent 1.02 requests for each fetch or subquery, cold start included. |

## Eviction

Shared rows cannot be freed one by one without reference counts. So a member's entries live in segments of up to 16 MB, and a clock drops the oldest segment and copies its used entries to
the newest. Caffeine with one `byte[]` for each row was estimated at 940 MB and 14 million objects for the same content, and was not built. With a budget of 400 MB, where the working set has 490, the last 2,000 of 20,000 queries sent 52 requests for 35.
733da22c is the last commit with the Caffeine cache.

## What did not pay

- **Shapes were a wrong guess.** Only 0.6 of 128 fetches missed because a query needed one more table or column.
- **A fetch for each column of a concatenation,** where one row has them all, shares more keys but sent 51.4 requests for 48.8.
- **Widening the fetch itself** was simulated on the trace. Any role gives 9% fewer requests, the surname's word 9%, one word of two 1%, and all with prefixes 20%. Each fetches more rows, overflows sooner
  at a large member, and the first would hide the empty results from which semi-joins are learned. None was built.
- **Evaluating arrived records in batches,** to wake the query's thread less often, took 85 µs for each candidate against 86, in 32 alternating rounds.
- **Reading ahead** of the value, or caching the earliest records of each member, converges to a copy of a small database and gains nothing at a large one.

## The floor

The goal was 15 requests a query after 20,000 queries, and it is missed. Values are Zipf-distributed, and a value's first query must ask every member that has it.
Of 47 requests at 12,000, 18 were for title words, 15 for words of names and 8 for names. Only 7 were empty.

No cache removes those. A page of 50 rows needs at most 50 members, so the remedy is an index that knows each member's first rows:

1. A publish sends the hash of each value and word, with the least and greatest value of each date or year column among its records. The coordinator keeps these postings on disk, by hash.
2. The plan already knows the stored columns behind a result column. Where the conversion of the sort column is monotone, it converts each posting's bound; otherwise the member is always asked.
3. `PageBound` then skips a member before its goals are found, and the [cutoff](top-k.md#pages-from-cached-records) stands for its page.

That would also save the planner's last step and the cache lookups of those members. The share of monotone conversions was not measured: German and free-text dates are not.
