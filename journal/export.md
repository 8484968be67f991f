# Export

## Problem

An answer holds 250,000 rows. A table of 423,999 was `row_limit` even with `OFFSET`, and a download could not be cited.

## Where the rows are merged

| Option | Outcome |
| --- | --- |
| One streamed response | Not built. Subsumption and `ORDER BY` need all rows, so a coordinator would need disk, and its loss would end the export. Old snapshots are erased meanwhile. |
| Pages in the answer's order | Not built. Every page would ask all members, and a subsumed row can be pages after the row that subsumes it. |
| **Pages of one member, merged by the client on disk** | Chosen. It uses the pages that `LIMIT` has. A cursor holds the whole state, so any coordinator continues. |

A join across peers pages its most selective component, and joins the others to each page. A page that meets a limit is repeated at a quarter of its size.

## One data version

With 800 members that refresh hourly, the data version changes every 4.5 s, and coordinators serve only the current one. Failing on a change would fail every large export. Each page therefore names
the snapshot of every member. The client deletes the rows of a member whose snapshot has changed, and reads it again. After a round without a change, all rows are those of that round's data version.
After a join across peers, no row belongs to one member, so all are read again; at that rate of publishes such an export can fail.

A live member cannot hold a transaction for minutes. It is read in several states, and the export [reads it again](bugs/export-mixes-live-states.md) if their ids differ.

## Subsumption on disk

The first version deleted each pattern of NULLs with `(cells) IN (SELECT cells FROM the fuller rows)`. That builds an index of nearly all rows for each pattern. CPU seconds of SQLite for 1.06 million rows in 16 patterns:

| Method | Seconds |
| --- | --- |
| An index of the fuller rows for each pattern | 57.5 |
| The same, of those that share one column's value with the pattern | 6.3 |
| **First copy the rows that repeat a value of the most distinctive column** | 0.8 for the copy |
| For comparison, the final sort | 2.5 |

The whole export of those rows (97 MB) from 100 snapshot members, on 8 cores of a machine with a load average above 100:

| Version | Wall time | Client's user time | Client's peak memory |
| --- | --- | --- | --- |
| First, one run | 94 s | 55 s | 1,470 MB |
| With the copy, and a 64 MB young generation; two runs | 42 and 33 s | 18 s | 350 and 330 MB |

Both wrote the same bytes, and the row count equals `COUNT(*)`. An ordinary query returned 244,305 rows from 23 of the members. Reading the pages takes about two thirds of the time.

## Not done

A member without an index on the first selected column scans its table for each page, so its cost is quadratic in its rows: ten scans for a million. Counts and scores are not paged.
