# Uncertain dates

## Problem

Of 8,209 real letters, 408 lie within 1793: 355 have a day, 21 a year or month, and 32 a not-before and not-after pair. A `date` column
holds only the 355. Three more have a range that crosses the year's start or end, and 15 an open end, so 426 can be of 1793. These counts come from a
script over the CSV files that shares no code with the product.

## Representation

| Option | Verdict |
| --- | --- |
| A value class with its own tag in packed rows | Not built. Packing, hashing, order, summaries, snapshots and each output would need a case, and an older peer could not decode a row that it merely relays or caches. |
| Two date columns by convention | Not built. Rules cannot test for NULL, so a missing bound cannot be told from a lost one, and every mapping would carry two columns. |
| **The canonical spelling, as text** | Chosen. Only the parser, stored-value conversion and probes know the type. A layout sends it as text with a flag. |

A range is spelled with whole days, as `1793-01-01/1794-12-31`, so that text order is the order of first days. The shorter `1793/1794` would sort
after `1793-12-31`, and make `MIN` wrong. The cost is that a text column on a cycle gets its ranges back respelled.

`OVERLAPS` is a third kind of pattern in a `Domain`, like `MATCH`. It travels as a filter, so one cached plan serves all periods, and the
search, the factors and the memos did not change. On a date or integer column it is a plain range.

## Cycles

Parsing is not injective, so nothing cancels. But `PERIOD`, `PERIOD_START` and `PERIOD_END` each read one bound of an argument, so nested
calls flatten. `PeriodTermsTest` closes the set of terms over two columns, within 38, and compares each with its unflattened value. Dates and integers
pass through the existing casts to text, which cancel. `CycleCheck` needs one idempotent step.

`YEAR` of a period is a new function on the wire. An older peer would have evaluated the old `YEAR` on the text, and silently returned NULL.

`PERIOD` first treated a stored empty text as an open bound. The pushed-down pattern would have dropped such rows, so only a literal can be open.

## Indexes

At first each accepted spelling began with its first year; [period-spellings.md](period-spellings.md) ends that. A B-tree finds the periods that begin in
the searched years. Earlier ranges are found by testing the earlier index entries for a slash inside SQLite. That is linear in the index. A partial index
of ranges in snapshots would remove it, and was not built: see the row for one day below.

On a server that test is a scan, so the years' prefixes join it in one statement. Two statements would return some rows twice.

`ProbeBatch` hands rows to probes by their converted value, which a period's stored date or integer does not match. Period probes are not batched.

## Measurements

`examples/catalogs` with the real letters and no drafts; 4 peers on SQLite; asked at `koha` for shelfmark and date. The large network has
`--filler-copies 24`, 205,225 letters. Each query had another unused literal, so no answer was cached. Median and range of 9 runs in ms, with the three clients in turn,
each including its start and connection. Six other jobs kept the 32 cores at a load of 28 to 55, so compare only within a block.

| Network | Search | Rows | HTTP | psql | CLI |
| --- | --- | --- | --- | --- | --- |
| 8,209 letters, live | `OVERLAPS` 1793 | 426 | 22 (18-25) | 79 (67-88) | 492 (401-523) |
| | `OVERLAPS` one day | 19 | 19 (15-39) | 72 (52-101) | 512 (447-893) |
| | The same day without an index, through `TRIM` | 19 | 88 (77-95) | | |
| Large, live | `OVERLAPS` 1793 | 10,650 | 161 (132-186) | 213 (178-270) | 853 (800-968) |
| | `LIKE '1793%'`, which misses rows | 10,325 | 125 (94-145) | | |
| | `OVERLAPS` one day | 475 | 41 (30-67) | 97 (84-131) | 726 (589-783) |
| | The same day without an index | 475 | 1,055 (772-1,322) | | |
| Large, snapshots | `OVERLAPS` 1793 | 10,650 | 125 (113-175) | 184 (173-277) | 832 (660-930) |
| | `LIKE '1793%'` | 10,325 | 122 (103-186) | | |
| | `OVERLAPS` one day | 475 | 16 (13-39) | 75 (56-116) | 639 (548-795) |
| | The same day without an index | 475 | 842 (620-916) | | |

In the console, a search for 1793 on the small network took 62 (38-131) ms from the click to the table, with the same query in each run.

The probes gain a factor of 26 on live members and of about 50 on snapshots. Nothing was timed at 800 peers, since the generator has no uncertain dates.

A second cluster spread the letters over an imported SQLite catalog, a snapshot member, PostgreSQL, and MariaDB with zero days, in a two-way star.
At each member, `OVERLAPS` gave 426 rows, `YEAR` 408, and a cast to `DATE` 355.

One real letter is lost by design: its not-before, 1777-12-31, is after its not-after, 1777-12-01.

With one peer of the previous build in the example, answers were complete, partial or refused. As a coordinator it lists every member with a period as
`layout_changed`, because the type is in the layout's fingerprint. Leaving it out would hide a change from `text` to `period` from whatever compares fingerprints.

The demo keeps integer years, because `RollingUpgradeTest` starts it with the previous release.
