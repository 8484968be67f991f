# Why so many members get a fetch

## Problem

The first run of the record cache at 800 snapshot members (e83fa10d, `irregular`) collapsed at 100 queries a second. For each answered query it counted about 1,075 planned subqueries,
300 candidates, 275 fetches, 17 cached results and 490 requests, although the median query has rows at only 10 to 25 members.

## Counts

They are means for one query, from an instrumented `bench-engine` on the first 400 queries of a network of 200 members. Every column had its Bloom filter, no semi-join had one, and the cache started empty.
An arrow shows the effect of the two changes below.

| Kind | Queries | Planned | Candidates | Fetches | Empty fetches | Members with rows | Fetched rows |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `letters_by_name` | 90 | 134 | 58 → 49 | 65 → 40 | 32 → 11 | 22 | 389 |
| `name_words` | 69 | 132 | 63 | 75 | 22 | 38 | 812 |
| `title_words` | 57 | 124 | 79 | 92 | 15 | 49 | 6,384 |
| `person_any_role` | 35 | 123 | 40 → 30 | 85 → 41 | 57 → 19 | 15 | 328 |
| `count_by_year` | 24 | 143 | 76 → 66 | 84 → 56 | 34 → 13 | 39 | 673 |
| `letters_between` | 16 | 106 | 25 → 15 | 37 → 13 | 32 → 13 | 0 | 0 |
| All kinds | 400 | 119 | 54 → 49 | 66 → 52 | 25 → 13 | 27 | 1,460 |
| All kinds, 800 members, after the changes | 100 | 509 | 160 | 182 | 42 | 91 | 6,139 |

The last row was measured with an earlier form of the second change.

- **The median misleads.** At 800 members the mean query has rows at 91, so even a perfect screen would only halve the fetches.
- **The run's counters include failed queries.** A query plans about 509 subqueries, not 1,075.
- **Missing filters were a wrong guess.** With all filters 31% of the planned members are candidates, and the run had 28%.
- **`||` had no preimage.** About 42% of the empty fetches tested a concatenated name. They passed every summary, and the member could use no index for them.
- **Pages by title word fetch 62% of all rows,** mostly to show 10 to 100 of them.
- **Ranges do not matter:** under 0.1 empty fetches a query had only a range as their locator.

## Changes

| Change | Fetches | Empty fetches |
| --- | --- | --- |
| Before | 66.1 | 24.6 |
| `Concatenation` splits a listed value at each occurrence of a separator. This run also had a first joint inversion, which missed cells with different slots. | 53.0 | 14.0 |
| `FetchPlanner` inverts the filters on one stored row together, so a surname and a forename give the value of a column that holds both. | 51.9 | 13.2 |

The process's CPU time for a query in lines 201 to 300 fell from 227 to 111 ms, in one run each on a loaded machine. The rows equal those of the earlier engine. No cluster was run.
The property test found that NFC can merge two adjacent literals, which the first version had missed.

## What the rest needs

[The cache](compact-cache.md) has since been rebuilt, and step 5 taken. At 400 queries a second, 182 fetches of about 1 ms each exceed the machine, so the screen alone cannot reach the goal.

1. **Pages narrowed by their sort key.** A summary would hold each member's range or histogram of dates. The coordinator asks the members that can start the page first, and the others only
   below the last key that it has. A page for a frequent word should be a subquery with a limit, not a fetch of up to 1,024 rows.
2. **A routing index** from a stored value or word to members, with a row count and the first date. It replaces 509 filter tests with one lookup, removes the empty fetches, and gives step 1 its bounds.
3. **Batches for snapshots.** Each request wakes a member at once. One message an interval for all queries, as relays send to live members, would share that cost.
4. **One fetch a member.** A member gets 1.1 fetches on average, one for each role or table, so merging them gains little.
5. **Less amplification in an overload.** The run sent 1.8 requests for each fetch. By the code, any failure, also `overloaded`, is repeated at the next mirror, and a fetch that
   outlasts its query is cancelled and never cached. The shares of these were not measured.
