# What the back edges of a ring cost

## Problem

With 205,225 letters in the four catalog systems as [first mapped](catalogs-example.md), "letters of 1793" took up to 2.6 times as long
as without the mappings that lead away from the asking peer. The target is 1.5. Both graphs give the same 10,200 rows.

**Wrong guess:** that the planner kept redundant goals. At `aspace`, the subquery for `atom` has 11 goals for 1, and each can add a row on other data. Some read the date
from the written expression, and some need an actor with the number of a letter. The cost was in the evaluator:

- The goals join the same 5,000 letters, but block joins shared a result only up to 64 KB. So each goal repeated the SQL, and one built an index of a whole view.
- More goals read more columns. The filter's scan then exceeded its buffer of 1 MB, and ran twice.
- That work pushed the subquery past its time slice, so it started again in the next queue, although nothing was waiting.

## Changes

| Change, each added to the last | Effect at `atom` |
| --- | --- |
| Block joins share their rows, up to 32 MB | The full request for `aspace`: 527 to 328 ms of CPU |
| The scan's buffer grows with the row limit | That for `atom`: 203 to 158 ms |
| Lookups without an index are shared too | That for `aspace`: 397 to 210 ms |
| A slice lasts up to four times as long while no task waits | The whole query at `aspace`: 937 to 710 ms in the ring, and 638 to 410 ms without back edges |
| Not kept: a larger scan buffer for probes, and smaller lists of shared rows | None above the noise |

The first three are single traces in one process, on a machine with twice as many runnable threads as cores. A probe with more bindings than its row
limit shares nothing, since it ends in its first goal: sharing tripled the time of the first probe.

## Result

Four running peers kept both graphs as versions, and answered them alternately. Medians of 11 in ms, at a load average of 27 to 47 on 32 cores:

| Asking peer | Ring before | Acyclic | Ratio | Ring after | Acyclic | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `aspace` | 1,218 | 817 | 1.49 | 791 | 510 | 1.55 |
| `atom` | 729 | 276 | 2.64 | 435 | 332 | 1.31 |
| `koha` | 996 | 849 | 1.17 | 700 | 639 | 1.10 |
| `omeka` | 306 | 251 | 1.22 | 334 | 265 | 1.26 |

**The target is missed narrowly at `aspace`**, where the acyclic network gained as much. Other series gave 1.5 to 1.8 there, and up to 1.55 at `atom`. What
remains is the hash joins of the further goals, and 60 ms of collecting the shared rows. Joining all goals in one pass would look up each row
by itself, which costs more than that.

A query for all 203,550 titles exceeds any shared buffer, and each further goal is another pass over the table. It takes 0.9 to 2.6 times the acyclic time,
and 4 to 8 s. That needs block joins that share the common prefix of their goals, which were not built.
