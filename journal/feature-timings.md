# Each feature's time through HTTP, the command line and the console

## Problem

A query that took 34 ms through curl took 0.95 s through `peerquery query`, and every other command paid 0.6 to 0.9 s
too. `peer import` took 17 s for 1,000,000 rows. `bench/time-features` finds such gaps, and
[simple-benchmark.md](simple-benchmark.md#features) has its last table.

## Result

The second round below, from `8b7bd1f` to `a63e6f6`: three alternating runs on 4 threads of an idle AMD EPYC machine, in
milliseconds. A query's figure is the mean of 3 or 10 commands.

| Command | Before | After | Lower bound |
| --- | --- | --- | --- |
| `peer import`, 1,000,000 rows | 14,967, 14,294, 13,379 | 5,621, 6,188, 5,574 | The SQLite shell: 5,000, on the busy machine |
| `reference`, 100,000 of those | 5,244, 4,850, 5,205 | 4,333, 4,453, 4,257 | Reading the rows: 1,600 in a profile |
| `query`, 50 rows | 450, 379, 383 | 321, 288, 309 | curl: 18; `java -version`: 40 |
| `query`, 100,000 rows, JSON | 1,618, 1,279, 1,278 | 1,146, 1,243, 1,116 | curl: about 750; the SQLite shell: 105 |
| The same as CSV | 1,311, 1,382, 1,313 | 1,203, 1,163, 1,626 | |
| The same as a table | 1,656, 1,642, 1,522 | 1,362, 1,281, 1,606 | |

The last two ranges overlap, so they prove no gain. All other figures in this entry are from 3 or 4 threads of a machine
that other work saturated. A repeat of the whole table, at a load average of 11 to 39, gave medians from 24% lower to 94%
higher than the published ones.

## First round: an ahead-of-time cache for commands

Each range is three alternating runs, in milliseconds.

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

## Second round

### The start of a command

The times of class initializations (`-Xlog:class+init`) showed the costs: about half was picocli, a quarter the HTTP
client with its TLS providers, and a tenth Jackson. Each row alternates two builds against a mock peer, and each figure
is the median of 7 or 9 commands. The load differed between the rows.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| picocli compiled from source, so that its 173 classes are in the cache | 583, 554, 559, 587 | 445, 426, 447, 447 | Yes. It adds 4 s to the first build. |
| No TLS context for `http`, no `java.time` converters and fewer processes in the launcher, not timed apart | 447, 447 | 373, 372 | Yes |
| Only the needed jar files, and a cache of their own, for commands that call the API | 338, 299, 290 | 289, 275, 229 | Yes. It came after the result above. |
| Initializing Jackson and the selector on a second thread while picocli parses | 310, 327, 293 | 284, 289, 281 | No: little gain for a risk of deadlock |
| `-XX:ArchiveRelocationMode=0` | 241, 271, 254 | 282, 295, 252 | No |
| Then also `-XX:-AOTReplayTraining` | 282, 295, 252 | 302, 250, 274 | No |
| Or a cache of `query` alone, with all jar files | 282, 295, 252 | 266, 286, 237 | No |

The first round assumed that an empty trust store avoids the cost of TLS. It does not: creating any real `SSLContext`
probes every cipher. What remains is picocli's reflection, the loading of the cache, and the launcher's 30 to 40 ms. A
native image or a resident process would remove them, at the price of a second toolchain or of a daemon; neither was
tried. A script that sends many queries should use HTTP.

### `peer import`

The first round called its profile flat, and stopped too early. Four changes followed: FastCSV instead of Commons CSV,
parsing on another thread than the inserts, 256 parameters in each `INSERT`, and no regular expression for a plain decimal.
Dates are also checked without formatting them again. These runs undo one change at a time, without the cache, in seconds:

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| All changes | 6.6 | 6.6 | 9.3 |
| One row in each `INSERT` | 7.5 | 7.4 | 9.5 |
| One thread | 6.1 | 7.5 | 9.0 |
| A regular expression for each decimal | 6.0 | 8.0 | 9.6 |
| Those three together | 8.0 | 11.3 | 12.6 |
| `8b7bd1f` | 8.6 | 13.5 | 12.1 |

The load drifted more than one change gains, so only their sum is established. With all of them, the six indexes are 57%
of the main thread's CPU time, inside SQLite, and the shell pays that too.

### `reference`

It copied every row into hash sets twice more than necessary: when it removed subsumed rows, and when it united a single
instance. Both copies are gone, and it shares the faster date check; the three were not timed apart. The parallel collector
gained nothing clear (4,377, 4,180 and 4,148 ms in the runs of the result). It still chases all rows before it filters,
because it is the tests' oracle and must not share the planner's reasoning.

### Large answers

Of 750 ms for 100,000 rows through HTTP, the source's CPU time is 50% garbage collection, 36% evaluation and 11% encoding.
The asking peer uses half as much: 37% merging, 19% garbage collection and 18% JSON. The stages run one after another,
because a peer counts as covered only at the end of its result. Options for both peers, as medians of 7 queries in two rounds:

| Option | Milliseconds |
| --- | --- |
| None | 732, 744 |
| `-XX:MaxTenuringThreshold=0` | 493, 633; but no gain in the first five queries |
| `-Xms192m -Xmn128m` | 709, 630 |
| `-XX:+UseTransparentHugePages` | 1,079, 974 |

None was adopted: the second promotes the garbage of small queries too, and the third costs every peer memory.

Fewer objects helped more than those options. Each row adds to the one above. The figures are from two rounds of 12
queries on new peers: the median, and the sum of the collector's pauses.

| Change | Milliseconds | Pauses at the source | At the asking peer |
| --- | --- | --- | --- |
| None (four rounds) | 780 to 880 | 2.1 to 2.9 s | 1.9 to 2.8 s |
| The source keeps its rows encoded, and rows without a NULL skip subsumption | 1,140, 1,060 | 1.5, 1.5 s | 4.5, 4.6 s |
| **Both index rows in a table without references** | 590, 540 | 0.7, 0.6 s | 1.1, 1.2 s |

The first change alone was a loss. The likely cause: the source's `HashSet` had sent the rows in hash order, so the asking
peer filled its own tables sequentially. In any other order, each young collection scans nearly the whole of those tables.

Three alternating runs on 32 reserved threads, with another range of rows, gave medians of 1,001, 986 and 951 ms for `081d02a`,
and 739, 761 and 729 ms for `fa11e08`.

## A researcher's work

`time-features research PEERS` and `research-at NAME`, one run each, at load averages of 50 to 260 on 32 cores. The figures are therefore upper bounds, and
two columns cannot be compared. A cell has the medians of five repeats through HTTP, psql and the console, in milliseconds. The repeats ask for the same
name, so they can use cached results. The name had 141 rows at 8 peers and 1,980 at 100. The networks held 12,583, 245,000 and 200,908 letters.

| Task | 8 live peers | 100 live peers | 100 snapshot members | The four catalogs |
| --- | --- | --- | --- | --- |
| Word search, with record links | 19 / 26 / 54 | 66 / 64 / 94 | 63 / 62 / 148 | 75 / 53 / 147 |
| Count by archive | 19 / 17 / 39 | 31 / 38 / 73 | 53 / 39 / 78 | 102 / 122 / 70 |
| Count by year | 18 / 23 / 50 | 37 / 28 / 99 | 73 / 23 / 74 | 39 / 66 / 71 |
| Search with both counts | 36 / 60 / 75 | 147 / 164 / 198 | 104 / 130 / 141 | 249 / 143 / 132 |
| Narrowed to one archive | 27 / 51 / 69 | 160 / 136 / 199 | 54 / 46 / 113 | 95 / 129 / 97 |
| Why this row? | 113 / – / 112 | 276 / – / 243 | 119 / – / 198 | 214 / – / 150 |
| Word search to a CSV file | – / 74 / 78 | – / 152 / 180 | – / 112 / 133 | – / 104 / 82 |
| Count of all records | 88 / 57 / 63 | failed / 866 / 719 | 705 / 529 / 650 | 1112 / 849 / 2039 |
| List the tables | 10 / 69 / 209 | 9 / 79 / 192 | 14 / 68 / 270 | 21 / 138 / 178 |
| Create, use and revoke a token | 18 / 84 / – | 15 / 87 / – | 20 / 102 / – | 38 / 163 / – |
| Public search | 16 / – / 156 | 47 / – / 260 | 73 / – / 236 | not run |

The failed cell had one peer unreached with `timeout`, long before the query's 60 s, at a load average above 200. The failure detector reports a silent
peer that way, but the cause was not confirmed, and it did not recur.

Narrowing to one archive cost as much as the whole search, because every member evaluated it. A prefix that contradicts a template's first segment now
gives an empty domain, so the other members read no row. Counting one catalog's letters took 400 and 650 ms of CPU time at two of the other members
before, and 60 ms at each after. Only the last column has this change.

A count of all records stays the slowest task, at about 14 µs of CPU time a record in the catalogs, and 40 µs by year. Decoding only the key and link columns
for a record gained nothing (2.8 s before and after; by year 8.5 and 7.8 s), and was dropped. Thread dumps show the time spread over the joins.
