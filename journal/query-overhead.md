# The fixed cost of a query

## Problem

At 800 peers, a query cost an estimated 20 ms of CPU besides its search and its subqueries: coverage, merging, parsing, version confirmation,
JIT and GC, and idle members. The target for the whole query is 20 ms. The roofline for these parts was put at about 2 ms.

## Method

A harness plans 100 queries of `hard` at 800 peers, records the members' results, and replays them. It times each stage by the thread's CPU clock. An answer
had 173 rows from 78 sources on average. The machine's load average was 60 to 190, and the same code varied twofold between rounds. The times
are therefore ranges over the warm rounds, and only the bytes are exact. Nothing here ran on 800 processes.

## Coverage

| Each row adds to the earlier ones | Coordinator writes the answer | It allocates | Asker, full form | Asker, compact form |
| --- | --- | --- | --- | --- |
| All paths of all members | 3.1 to 3.4 ms | 1,148 kB | 0.67 to 0.70 ms, 1,250 kB | 0.56 to 0.62 ms, 149 kB |
| One path for a member that is no source | 1.7 to 1.8 ms | 727 kB | 0.22 to 0.25 ms, 244 kB | 0.14 to 0.15 ms, 82 kB |
| Causes explained on demand, and the tree in two layers: a new plan | 1.4 to 2.4 ms | 767 kB | The same | 0.09 to 0.16 ms |
| The witness tree and `excluded` kept with the plan: a repeated plan | 0.53 to 0.65 ms | 243 kB | The same | The same |

The reference form takes the asker 0.05 to 0.11 ms, for 21 kB. The first step also lets the search skip the step to the stored rows of most members.

Wrong guess: that most explained causes reach no excluded member. Explaining on demand saved 4% of the exclusions' allocation and no measurable time.
A third of their time went into listing the columns that a rule reads, for the line numbers in `detail`. Those lists are now kept with the rule.
By itself, and on the later search, which restores each stop's goal from its trace, that took a new plan's exclusions from 1.4 to 1.6 ms and 997 kB
to 1.2 to 1.4 ms and 699 kB. Half of the rest is `Stop.findFilter`, which unfolds without a memo. It is the largest fixed cost that is left.

The caches hold their keys weakly and by identity, so they need no budget or invalidation: an entry ends with its plan.

### Where a reference lives

| Option | Finding |
| --- | --- |
| Nowhere: the fetch plans the query again | Not built. A search that timed out, or ran on other memos, can give other lists than the answer had. |
| At the coordinator, which keeps the plan | Not built. It would spare the coordinator the encoding, but holds megabytes for each id, and ends with a coordinator that the client never sees. |
| **At the asker, in the coordinator's encoding** | Chosen. It needs no new message, so it works with coordinators of the last release. |

The PostgreSQL port uses this form and keeps nothing. `peerquery query` stays with the compact form, because it must work with a peer of the last release,
which refuses the new value.

## Merging

Rows keep their hash, a table whose rows all match is not copied, and a join decodes its variables once. Subsumption hashes a row's projections as sums of
cell hashes, where it used to build each, and does so from 512 rows instead of 2,048. Together, execution allocates 476 kB instead of 590 kB. Its time,
1.1 to 1.9 ms against 1.5 to 1.7 ms, is within the noise, and the four were not measured apart. In the profile, subsumption fell from 19% of execution to 15%.
The harness's encoded rows add about a tenth.

## Idle members

Each of a member's two event loops woke ten times a second to detect stalls. Stopping the timer was rejected: the start of a stall would then be unknown. Restarting it
at each read costs two more wake-ups a message, which is worse for a member with a few. It now ticks once a second while a loop has fewer than ten reads a second.
The start of a stall is then known only to a second, which matters only for pipelined requests.

| One of 92 idle snapshot members | Before | After |
| --- | --- | --- |
| Event loops, ms of CPU a second | 1.43 | 0.17 to 0.22 |
| Process | 2.00 | 0.71 to 0.74 |
| Time slices a second | 22 | 5 to 6 |

The rest is the compiler (0.18, partly for the measurement's own requests), the poll of the database and the publisher (0.08 each), and the JVM.

## The collector of a coordinator

Planning `hard` at 800 peers in one process, with cold memos and 47 MB of garbage a query. The figures are from the last 40% of two simultaneous runs.

| Young generation | Collections | CPU for each | CPU for each GB | Promoted by each |
| --- | --- | --- | --- | --- |
| 128 MB | 139 | 30 ms | 235 ms | 12 MB |
| 512 MB | 36 | 62 ms | 122 ms | 26 MB |

On a host of 16 or more cores, G1 now chooses between the two sizes for a pause goal of 20 ms, so a busy host falls back to the small one. A fixed size would not fit an
administrator's small `-Xmx`. The pauses' lengths, and so the effect on the p99, could not be measured on this machine.

## Left as it is

- **Version confirmation.** Its interval of 20 ms adds no latency, because a query that has been executed starts the next confirmation at once. The price is that short queries share
  few: the voters' event loops took 1.6 to 1.9 ms a query at 50 to 100 a second. At thousands a second, a minimum spacing would pay.
- **Parsing.** A repeated text takes 0.02 to 0.04 ms. A new one takes 0.3 ms once about 10,000 have been parsed, and 0.8 to 1.4 ms before, spread over JSqlParser. `-XX:-DontCompileHugeMethods` changed nothing.
- **Splitting** a query into root goals takes 0.4 to 0.6 ms. Its input holds the parameters' values, so it cannot be cached by the text.
- **Probe rounds.** A query had 1.11 dispatches on average.
- **Admission.** By arithmetic, 40 searches of 15 ms a second at a coordinator use 0.6 of its 4 to 16 permits.
- **The JIT of ordinary members.** In the first two minutes of load each compiled about 1,400 further methods with 89 kB of bytecode, mostly decoders and operators. The training run now asks for
  all three coverage forms, which covers 3% of that. It still has no snapshot member.
- **The number of coordinators** needs a run at 800 peers on an idle machine.
