# Word search in a live SQLite database

## Problem

On `irregular`, a request cost a live member 3 ms. Titles and forenames have no index there. A `MATCH` on such a column had no filter, so every member got it. The dictionary's texts were of no use without an index,
and a name from two columns made the member join its whole table.

## Changes

CPU time of the members' evaluation for 1,500 queries on 30 members, in one process, one run each:

| Change | Seconds |
| --- | --- |
| Before | 39.5 |
| A column without an index gets a filter, and a dictionary with row ids. The join order counts that as an index. | 8.6 |
| A text's signature has 64 bits for every four words, in place of 64 in all | 7.5 |

A scan of the signatures was still linear, so sorted postings replaced them. Commit `2cd49804` has the signatures. Milliseconds for a surname among 830,000 names, with a member's JVM options, one run each:

| | First search | Median of later ones | First after a commit |
| --- | --- | --- | --- |
| Before: the texts exceeded 8 MB, so each search was a scan | 3,911 | 1,543 | 1,668 |
| Signatures | 3,991 | 15.5 | 1,109 |
| Postings | 3,203 | 1.5 | 873 |

A lookup of one name took 0.7 to 1.1 ms. After a commit the column is read again, but an unchanged text keeps its postings and is not spelled again.

## What remains

A dictionary takes at most a tenth of the heap, about a million names. The 6.6 million titles of a member of 2 GB are still scanned. They need an index on disk, and a way to find a commit's rows
that is cheaper than [comparing pages](live-commits.md#large-members-gain-nothing-from-it).
