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

## Second round

A trace of every read at `atom` showed the extra time of the ring at `aspace`: 150 ms in the further goals, and 55 ms in the scan of the view `holder`.
The goals needed little SQL, but each join hashed and sorted 4,000 keys to find rows that the task already had. A binding now joins those rows at once.

Each cell has the medians of 13 alternating pairs in ms. The two builds alternated too, at load averages of 73 to 127 on 32 cores.

| Ring / acyclic at `aspace` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 492 / 308 = 1.59 | 526 / 339 = 1.55 | 647 / 397 = 1.63 |
| **Shared rows without buckets** | 455 / 319 = 1.43 | 612 / 427 = 1.43 | 657 / 433 = 1.51 |

Three later series of 11 pairs, under a falling load, gave 1.41 to 1.44 at `aspace`, 1.31 to 1.37 at `atom`, 1.03 to 1.09 at `koha` and 1.16 at `omeka`.
The target is met, with little margin.

**Wrong guess:** that the scan's 55 ms were waste. The first goal's existence test could stop in the middle of the view, and reading ahead for the
others prevents that. Sharing only the rows that the test had read saved those 55 ms. But the second goal needs the view's other column, and then scanned
it again for 106 ms. The ratio was 1.57 and 1.62, and the change was dropped.

**Not changed:** both graphs spend about 170 ms at `atom` in two probes that end at their row limits. Skipping probes in a small network
should shorten both times by that much, and would raise the ratio.
