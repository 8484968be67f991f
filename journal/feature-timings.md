# Each feature's time through HTTP, the command line and the console

## Problem

A query that took 34 ms through curl took 0.95 s through `peerquery query`, and every other command paid 0.6 to 0.9 s
too. An ahead-of-time cache existed, but only `cluster up` of 24 peers or `peerquery cache` created it, and it was
trained on `cluster start`.

## Result

`bench/time-features` gives the HTTP and command line columns: the median of 5 runs after an untimed one, in milliseconds,
with the range in parentheses. HTTP includes the start of curl. Peers and client shared 3 cores of a 32-core virtual
machine that other work saturated (load average 27 to 192), so the times are high and noisy. The console's times are
from a click in headless Chromium to the frame that shows the result, or to the saved file, also the median of 5.

[docs/performance.md](../docs/performance.md#features) has the table.

The graphs of 8 and 800 peers are generated, and two of their peers run. The asking peer is the only voter and plans
for itself. Such a peer reports `/ready` before it has compiled the graph: at 800 peers its first two requests got 503
after 5 s each.

## Changes, one at a time

Each range is three alternating runs, in milliseconds, under the same load.

| `query` of 50 rows | Time |
| --- | --- |
| Before | 940 to 978 |
| With C1 only and Serial GC | 692 to 898 |
| Also no JDK trust store for an `http` URL, and no search for Groovy in picocli | 716 to 897 |
| Also the cache of `TrainingRun` | 403 to 536 |

The second change removes about 40 ms each from a profile, but its gain is within the noise here. Of the rest, about
0.1 s is picocli, whose class files are too old for the cache.

The launcher creates the cache in the background on the first short command. It takes about 8 s, which would otherwise
delay a newcomer's first query. A release archive cannot hold it, because it is valid for one JDK build only.

| `query` of 100,000 rows | CSV | Table |
| --- | --- | --- |
| Before | 2,653 to 2,854 | 2,411 to 2,634 |
| With the changes above | 1,892 to 2,290 | 1,981 to 2,260 |
| Also no regular expression for an ordinary cell, and CSV written at once | 1,515 to 1,695 | 1,581 to 1,891 |

`peer import` of 1,000,000 rows went from 16.5 to 17.3 s down to 14.3 to 16.3 s, with an identical file. That is the
sum of shortcuts for plain integers and ISO dates, and of sorter threads for the indexes; they were not timed apart. A
first pair of single runs, 18.3 and 11.5 s, overstated the gain. Its profile was flat: reading the CSV file twice took 30%,
parsing numbers and dates 35%, the indexes 20% and the inserts 9%.

`reference` was left alone. It is the tests' oracle, so its simplicity matters more than its speed.
