# Which members a query asks

## Problem

At 800 peers a query had 76 to 281 candidates and up to 116 fetches, and a member with 830,000 names had no filter of names at all.
The plan was [one inverted index](compact-cache.md#the-floor) at the coordinator, from each value to its members and their dates.

## Method

The harness of [the cache](compact-cache.md#method) ran the real planner, executor and dispatcher against 800 snapshot members, from a cold start. It classed each candidate by what became of its result.
Figures are means for one query in single runs: queries 4,001 to 6,000 of `irregular` and `workloads`, 2,001 to 3,000 of `varied`, and 1,001 to 2,000 of `hard`. The load average was 60 to 220, so only counts are compared.
No complete answer differed from that of 79932dea. Members that shared one starved process made 2 to 3% of the answers of `varied` partial, before and after. One run of it ended at a query's deadline, at a load of 220, and was repeated.

## Why members were asked

| Candidates / fetches at 79932dea | `irregular` | `varied` | `hard` | `workloads` |
| --- | --- | --- | --- | --- |
| Has a row of the answer | 24 / 14 | 102 / 30 | 84 / 12 | 39 / 2 |
| Has rows, all beyond the page | 66 / 38 | 69 / 43 | 31 / 1 | 3 / 1 |
| Has records, but of another kind or date | 24 / 11 | 21 / 8 | 35 / 6 | 7 / 0 |
| Empty fetch, mostly two values or words that were tested apart | 8 / 8 | 33 / 28 | 12 / 6 | 6 / 0 |
| Excluded after the planner's last step: by role, or by a joint inversion | 26 / 0 | 50 / 0 | 26 / 0 | 2 / 0 |
| Later round, or an assembled subquery | 0 / 0 | 7 / 7 | 4 / 2 | 19 / 4 |
| **All** | **148 / 70** | **281 / 116** | **191 / 28** | **76 / 7** |

An inverted index of column values would have removed almost none of these. Testing the Bloom filters of all members was 6% of the execution in a profile of `irregular`.
The causes need knowledge of joins, of rows and of dates, and only the coordinator knows which joins and columns its queries use.

## Design

The [filters of semi-joins](semi-join-filters.md) became one general request: a join path from the anchor, some columns, and optionally the columns of a date. A snapshot's replica builds the filter in the background.
The same request gives a large column its filter, so a publish does no more work than before. Filters of 64 KiB or more are mapped files at the coordinator. The parent of 0e68f9a8 is the last commit with `SemiJoinFilters`.

A page needs a bound on a *converted* date. The first 700 queries of `irregular` had 90 different conversions, and 21,500 combinations of member, locator and conversion, but only 7,800 of member, locator and stored columns.

| Option | Finding |
| --- | --- |
| Convert the least stored date, if the conversion is monotone | Most dates are stored as text, where that depends on the data: `04.03.1790`, `../1790`, `undated`. Not built. |
| The member computes bounds for each conversion | Nearly three times the builds after 700 queries, and more with each new asker. Not built. |
| **Months for each value, and the column's distinct dates** | The member guesses each date's month from its digits. The coordinator converts every distinct date once, and keeps the extremes of 128 groups of months. A wrong guess only loosens a bound. The list also bounds a range that names no person. |

The first round fetches from one member for every four rows of the page, in the order of the bounds. The others return a [cutoff](top-k.md#pages-from-cached-records), and the merge asks those that can still enter the page, in growing batches.

## Results

| One query, at 79932dea and at 0e68f9a8 | `irregular` | `varied` | `hard` | `workloads` |
| --- | --- | --- | --- | --- |
| Fetches | 70.5 → 49.5 | 116.8 → 60.7 | 27.9 → 23.8 | 6.4 → 6.4 |
| Of those, beyond the page | 37.6 → 15.6 | 43.0 → 16.0 | 1.1 → 0.7 | |
| Of those, empty | 7.8 → 4.4 | 28.4 → 2.2 | 5.7 → 2.3 | 0.4 → 0.4 |
| Assembled subqueries | 0.2 → 0.2 | 6.1 → 1.1 | 0.6 → 0.0 | 0.2 → 0.2 |
| Members whose records are evaluated | 122 → 64 | 226 → 150 | 165 → 153 | 74 → 73 |
| Filters of all members, MB; on the heap | 387; 187 | 304; 192 | 117; 69 | 74; 65 |

The bounds account for the second row, and the filters of tuples and word pairs for the third. Before the word pairs, `varied` had 7.1 empty fetches and `irregular` 6.6.
After 12,000 queries `irregular` had 34 fetches, where [the cache alone](compact-cache.md#results) had 47. The coordinator's execution time on `irregular` did not measurably change.
The later commit also has other changes, to the planner's last step and to the members' indexes. Without the former, and with unbatched summary fetches, `irregular` had 45.

A cluster of 24 `hard` peers with publishes and killed roles gave no wrong answer. Coordinators and members of 79932dea each worked with the other side of this change, for 300 queries. No cluster of 800 was run for this entry.

**A page that asks fewer members also fills the cache less.** Queries without a limit then miss more often: on `irregular`, the fetches of `letters_by_name` without a limit rose from 18 to 32. The totals include that.

## Members of real size

One member with a million names and two million letters (a snapshot of 423 MB) has no filter of names or titles in its file. Its replica built these with C1 and a heap of 256 MB, on a loaded machine:

| Filter | CPU, s | MB |
| --- | --- | --- |
| Names; titles | 3.2; 8.6 | 4.2; 4.2 |
| Senders' names; their pairs of words; the pairs of titles | 12.3; 12.7; 11.1 | 4.2; 2.1; 16.8 |
| The 90,000 dates; the months of senders; those of title words | 0.2; 23; 25 | 0.5; 17; 34 |

The coordinator's side was measured with copies of one filter of 4 million values, 8 MiB each. There was disk space for only 400 members. The heap held 18 MB.

| One value against 400 members | Time | Read from disk | False candidates |
| --- | --- | --- | --- |
| Pages in memory | 0.09 ms | | 2 |
| Evicted, with the kernel's readahead, and filters of 16 MiB | 810 ms | 1,340 MB | |
| Evicted, with `MADV_RANDOM` | 56 ms | 1.6 MB | |

100 further values cost a transfer of 203 kB. **An evicted lookup is the weakness of this design:** it reads one page for each member, about 110 ms at 800, where the prototype of the inverted index took 0.12 ms.
It matters once the searched columns' filters, up to 6.7 GB at 800 such members, exceed the page cache. A repeated value finds its pages in memory. The inverted index would need merges, deletions and recovery of a shared file.
Here no file is synced or trusted: after a restart it only supplies the blocks whose hashes the member names.

## What failed

- **Testing the record's kind in the filters.** Askers differ in the kinds that they select, which multiplied the filters. In all filters, it raised the fetches of `irregular` from 45 to 53.
  As a second filter it lowered them from 34 to 29 after 12,000 queries, but the members were still building, and took 14.6 ms a query against 9.9. It was not committed.
- **A fetch of the summary for each due filter** made 100,000 fetches in 12,000 queries. They now wait 0.25 to 5 s, and share one.
- **One flag for NULL and for dates without a year.** One stored `''` then gave every value with an undated record the earliest bound.

## What is left

- A deferred or excluded member still pays the planner's last step, because only that gives the join path.
- The code grew by 2,600 lines. Snapshots keep their own Bloom filters for the cold start, and live members have only those.
- A replica builds its filters again after a restart or a publish, in a pass over the table. Only the filters of values are then sent as differences.
- Ties remain: a page of the year 1917 that is sorted by year needs every member with a letter of 1917. At large members, a frequent word has the earliest month everywhere.
- Sort columns without years, such as titles, get no bound. Neither do dates that are sorted as `dd.mm.yyyy`.
