# More spellings of periods

## Problem

`OVERLAPS(x, '1890')` found 1 of 27 real photographs, in a `complete` answer, because `1885-1892` was no period. Neither were 86 dates of a letter
edition, or the integer 950. The [first design](periods.md) accepted only spellings that begin with their first year, since its probes relied on that.

## Meaning

| Question | Choice | Reason |
| --- | --- | --- |
| Margin of `~`, `?`, `um` | None | EDTF defines none, and any number would be invented. |
| `1921-22`, `1885-92` | The range of years | It was first summer 1921, as in EDTF, and `OVERLAPS(x, '1922')` missed it without a count in `unread_periods`. The range contains the season, so it misses nothing under either reading. The price: a real season in the first 24 years of a century is also found for later years. No release read seasons, so revision 5 covers the change. |
| `1905-06` | June | It is the canonical spelling of that month. |
| `1800s` | The decade | One rule for all decades; `18XX` is the century. |
| Years below 100 | Only alone | `6/1793` and `85-06-12` would be misread. A cast of an integer needs the lone form. |
| Years outside 1 to 9999 | An open bound, or unread | Canonical spellings must sort by their first day, and dates have that range. |
| Sets such as `[1542,1545]` | Unread, and counted | Their hull would overlap days that the set excludes. They are 44 of the edition's dates. |
| Type inference | Unchanged: ISO spellings only | A period drops the qualifier, and a repeated import would change its layout. |

`CAST(p AS INTEGER)` cast the canonical text, and `0950` is no canonical integer. The new function `WHOLE_YEAR` spells it `950`. That is a spelling of
the same period, so other period functions read through it and cycles stay finite.

## Probes

One `LIKE` pattern for each new form would miss rows as soon as the parser gains another. The probes instead name the plain forms, and return everything else.
On servers that is a list of `NOT LIKE`, which needs no regular expression dialect.

The price is that SQLite tests the whole index instead of the earlier half, and that `=` on a live text-backed period column is no longer a range.
The bare conditions on 200,000 days in memory, through Python's SQLite on a loaded machine, took 37 (37-41) ms before and 85 (81-88) ms now: median and range of 7
alternating runs. A snapshot's period column holds canonical spellings and keeps its probes. A snapshot's text column could get an index of first and last days; that was not built.

## Upgrade

| Holder of old readings | Treatment |
| --- | --- |
| A running peer or mirror of 597893b4 | A subquery that reads or parses a period requires revision 5, so that peer is unreached for it alone. |
| A snapshot, whose export stored NULL for `um 1790` | It lacks `period_revision`. Subqueries on a period column with a NULL fail until the next export, as for [equal rows](bugs/old-snapshot-counts-once.md). |
| A summary of such a member | Coordinators ignore it. |
| A relay's cached lookups | `READ_REVISION` is 2. |
| A live member's summary file | Its key already names the build. |

Changing the layout's fingerprint would have covered all of these at once, but a snapshot's id hashes it, and every query would have missed the member.

The first attempt raised the revision in the selection. On five real processes, upgraded one by one, the old peers were then `unreachable`: they close the whole stream at
an unknown selection revision. It also let them answer `made = '1790'` without the new rows. With the revision in the subquery, no answer of an upgraded coordinator
was both `complete` and short of a row, and queries without periods stayed `complete`. A coordinator of 597893b4 keeps that release's reading.
