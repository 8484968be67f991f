# The history checker

## Problem

The promises concern real time: what was committed or acknowledged before a query began. The other tests hold the data
still, or run in one process. The checker was written by a model that had written none of the system.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| The expected answer while rows change | Queries are monotone, so the answer lies between the reference answers over the certainly and the possibly stored rows | One snapshot: the promises give none across peers |
| The cost of a chase for each query | Mappings preserve the sender, so only that sender's rows are chased, and cached by version and row set. 33,000 queries take 7 to 13 s on 8 cores | The benchmark's generator: its oracle knows no writes |
| The graph of a version | Read from the registry afterwards, and each difference must match a request | Replaying the requests: an unknown outcome has no version |
| Deadlines across a partition | One recorder on each host, which times only its own host's peers | One client, for which a partition would excuse any hang |
| Clocks | Exact within a recorder, which therefore follows each of its writes with a query; 100 ms between recorders | |

## Role changes

They run in a loop of their own, behind `--role-changes`, since a new kind in the fault list would change every seed's
sequence. The recorders do not coordinate, so only the first peer's host replaces voters, and disks are lost at two
fixed peers whatever their roles.

Eight peers and the recorder on three cores, with `--queries 20 --writes 4 --faults 0.2 --role-changes 0.5`:

| Seed | Seconds | Queries | Voters replaced | Other role changes | Other faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 21 | 120 | 3,113 | 16 | 17 | 8 | 0 |
| 22 | 170 | 4,277 | 27 | 18 | 18 | 0 |
| 23 | 170 | 4,303 | 22 | 26 | 18 | 0 |

## Findings

No run found a wrong row, a stale version, a lost change or false coverage. All findings concern time.

1. **The planner's memo thrashed.** On 24 peers, 56% of the queries got 429, and three peers gave no complete answer
   within a minute after the load. The plan had 3,331 rewritings, about 75 goals at each peer, and the containment memo
   held 16 entries. Replaying an unchanged graph took 1,810 ms; with a memo that grows with the goals, 30 ms. A repair
   that timed out also dropped its new nodes, so retries made no progress; it now keeps them. The first guess was that
   `x + a + b` is not folded. That is true, but it only triples the rewritings (949 without the shifted column), and
   folding must keep the overflow guards, so it was left.
2. **A query that its asker coordinated had no timer.** Only the transport enforced deadlines. Such answers came up to
   1.4 s late. The router now ends them with 503. `SubqueryBuilder` still ignores the deadline.
3. **Refusals cost too much.** At 5,000 queries a second on a cluster that served 1,200, goodput was 184, 155 and 995 a
   second in successive 10 s. Each refusal took two forwarded requests and a version confirmation. With `AskerLimit` it
   was 725, 1,148 and 1,356, and the median 429 fell from 213 ms to 7 ms. These are single runs, and the second build
   also had other JVM options and batch intervals.
4. **The recorder timed its own start.** Most early late responses fell in its first seconds. It now warms its client on
   `/health`, and serializes a request before the timing starts. The margin stayed at 250 ms.

| Late responses | First build | With 1 and the warm-up | With 2 | With 3, and twice as long |
| --- | --- | --- | --- | --- |
| One machine, seeds 12, 13, 14 | 9, 36, 265 | 4, 4, 42 | 0, 1, 99 | 0, 0, 406 |
| 12 machines | 222 | 35 | 17 | 1 |

The first run on 12 machines sent 45 queries a second from each host for 100 s, and the later ones 20.

## Results of the first check

Commit `9235668`, on AMD EPYC virtual machines, whose speed varies. Each run began with cold JVMs.

- **One machine:** 8 cores for 12 peers (5 voters, 2 relays, 2 coordinators) and the recorder. The documented commands, for
  330 s.
- **12 machines:** 4 cores and 2 peers each (5 voters, 3 relays, 3 coordinators), for 350 s, with network seed 1. Eleven
  hosts ran `record --queries 20 --writes 2 --edits 0.12 --faults 0.025`. Besides the recorders' 48 faults, there were
  13 partitions (7 one-way) and 11 power losses that dropped unsynced writes. Two of those hit all hosts at once, and two
  also erased a voter's state. The twelfth host, a voter's, was destroyed and replaced by a new machine.

| Run | Queries | Complete | Partial | Faults | Saved edits | Violations of 1, 2 or 3 | Late responses | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One machine, seed 12 | 69,621 | 29,154 | 25,486 | 65 | 240 | 0 | 0 | 2,143 ms |
| One machine, seed 13 | 69,186 | 33,011 | 29,812 | 54 | 303 | 0 | 0 | 2,107 ms |
| One machine, seed 14 | 69,488 | 17,892 | 22,650 | 51 | 252 | 0 | 406 | 4,412 ms |
| 12 machines | 81,024 | 17,321 | 28,470 | 73 | 403 | 0 | 1 | 2,673 ms |
| Total | 289,319 | 97,378 | 106,418 | 243 | 1,198 | 0 | 407 | |

The other queries were refused, or went to a peer that was down or cut off. The fault counts exclude layout changes.

A late response came more than 250 ms after its deadline of 2 s. In that commit, subquery evaluation could
[block a peer's event loop](../journal/deadlines.md). At commit `e9d45b7`, seed 14 on one machine had 69,517 queries, no
violation of any promise, and a longest wait of 2,015 ms.

## The second check

On twelve machines, with the workloads of [the later runs](#twelve-machines), 92 partitions and 44 power losses:

| Run | Commit | Queries | Complete | Partial | Faults | Saved edits | Violations of 1, 2 or 3 | Late responses | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Base | `745a9cf` | 106,854 | 42,407 | 51,376 | 87 | 528 | 0 | 0 | 1,968 ms |
| Wide | `745a9cf` | 79,821 | 33,051 | 30,190 | 84 | 139 | 0 | 0 | 1,993 ms |
| Cached, skewed clocks | `4791789` | 86,722 | 42,599 | 33,129 | 83 | 79 | 0 | 0 | 1,983 ms |
| Roles, skewed clocks | `4791789` | 84,214 | 32,917 | 33,119 | 52 | 478 | 0 | 0 | 2,060 ms |
| Cached, skewed clocks, slow network | `829fbd3` | 90,672 | 46,882 | 38,368 | 86 | 83 | 0 | 0 | 1,966 ms |
| Wide | `829fbd3` | 64,705 | 23,519 | 34,584 | 80 | 109 | 0 | 0 | 1,951 ms |
| Total | | 512,988 | 221,375 | 220,766 | 472 | 1,416 | 0 | 0 | |

The figures on one machine follow.
Seeds 34 and 35 use `--writes 0 --edits 0.1 --faults 0.1`, the first with `--cache-probes 0.6 --query-variants 20`, the
second with `--cache-probes 4 --queries 400`.

| Run | Commit | Queries | Complete | Partial | Faults | Saved edits | Violations of 1, 2 or 3 | Late responses | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 12 | `745a9cf` | 69,647 | 27,285 | 27,542 | 66 | 255 | 0 | 0 | 2,006 ms |
| Seed 13 | `745a9cf` | 69,187 | 30,307 | 28,835 | 54 | 299 | 0 | 0 | 2,247 ms |
| Seed 14 | `745a9cf` | 69,515 | 36,103 | 24,843 | 60 | 287 | 0 | 0 | 2,219 ms |
| Seed 31 | `745a9cf` | 69,260 | 30,846 | 33,023 | 62 | 260 | 0 | 0 | 2,103 ms |
| Seed 32 | `745a9cf` | 69,848 | 25,126 | 29,791 | 53 | 202 | 0 | 2 | 2,304 ms |
| Seed 33 | `745a9cf` | 69,298 | 25,465 | 34,748 | 55 | 271 | 0 | 3 | 2,335 ms |
| Seed 34 | `745a9cf` | 72,956 | 54,575 | 14,575 | 19 | 27 | 0 | 11 | 2,805 ms |
| Seed 35 | `745a9cf` | 136,801 | 103,525 | 29,396 | 25 | 41 | 0 | 0 | 1,994 ms |
| Seed 36 | `745a9cf` | 69,734 | 23,036 | 34,729 | 71 | 258 | 0 | 4 | 2,450 ms |
| Total | | 696,246 | 356,268 | 257,482 | 465 | 1,900 | 0 | 20 | |

The recorder had three gaps:

| Gap | Change |
| --- | --- |
| No write touched a row that a join's second round reads, and that round may reuse an earlier check of the relay | `--cache-probes` writes both sides of the join |
| Writes were too frequent for caches and lock-free reads to last, and no file was replaced | Runs with `--writes 0`; the probes replace files |
| Four query shapes hardly exercise the projection of wide plans | `--query-variants`, on 60 peers |

Both are loops of their own, so the old seeds keep their workloads. In seed 34's trial run, `/metrics` showed 1,100 to
2,042 subqueries at the peers with a rollback journal, and 9,493 to 11,149 at those in WAL mode, which are never cached.
No metric counts wide plans; a heap histogram showed 57 to 553 projected plans at each coordinator.

1. **A file's version could recur.** Reading the code found this, not a recorded run. A symbolic link was pointed to a
   second database for one query, and back. The relay then served the second one's row as `complete`, in 5 of 5 trials,
   and in 0 of 5 after commit `a1bce05`. The first attempts to reproduce it sent several queries, and the second of them
   triggered the check that hid the bug.
2. **Late 503s on one machine.** Those examined ended in groups, after a stall of the asking peer of 0.5 to 1.2 s while
   the version could not be confirmed. In seed 34 the stall began with a commit, while five starting voters left no idle
   CPU, so the first guess was evaluation on the event loop. Nothing confirmed that. Commit `829fbd3` with
   `-Xlog:safepoint`:

| Seed | Further change | Late responses | Longest wait |
| --- | --- | --- | --- |
| 32 | A profiler | 0 | 2,160 ms |
| 36 | A profiler | 0 | 2,018 ms |
| 34 | | 0 | 1,993 ms |
| 33 | | 7 | 2,732 ms |
| 33 | `-XX:MetaspaceSize=128m` | 0 | 2,091 ms |

The 7 waited for one `CollectForMetadataAllocation` pause of 879 ms, in a peer with Serial GC that had begun to
coordinate. With the larger threshold no peer logged such a pause. Three seeds passed without it, so one passing run
does not show that it removes all late responses.

## The third check

The same seven seeds had 9 late
responses instead of 20, all in seed 33. So `-XX:MetaspaceSize=128m` does not remove them all.
[deadlines.md](deadlines.md#stalls-of-the-asking-peer) has their causes.

| Run | Commit | Queries | Complete | Partial | Faults | Saved edits | Violations of 1, 2 or 3 | Late responses | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 12 | `d16a01e` | 69,649 | 24,352 | 33,039 | 75 | 272 | 0 | 0 | 1,993 ms |
| Seed 13 | `d16a01e` | 69,174 | 32,608 | 30,001 | 57 | 298 | 0 | 0 | 2,067 ms |
| Seed 14 | `d16a01e` | 69,516 | 32,293 | 28,043 | 60 | 291 | 0 | 0 | 2,131 ms |
| Seed 32 | `d16a01e` | 69,846 | 25,645 | 33,074 | 61 | 204 | 0 | 0 | 1,984 ms |
| Seed 33 | `d16a01e` | 69,295 | 28,427 | 33,824 | 57 | 260 | 0 | 9 | 2,363 ms |
| Seed 34 | `d16a01e` | 72,956 | 57,773 | 12,187 | 19 | 30 | 0 | 0 | 1,916 ms |
| Seed 36 | `d16a01e` | 69,747 | 25,692 | 33,097 | 77 | 265 | 0 | 0 | 2,004 ms |
| Total | | 490,183 | 226,790 | 203,265 | 406 | 1,620 | 0 | 9 | |

The base and wide runs on twelve machines had 106,746 and 79,314 queries, and 129 faults besides the partitions and power
losses. Neither had a violation, and the longest wait was 1,986 ms. The cached and roles runs were not repeated.

After the fixes of those stalls, on one machine:

| Run | Commit | Queries | Complete | Partial | Faults | Saved edits | Violations of 1, 2 or 3 | Late responses | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 14 | `a63e6f6` | 69,502 | 34,929 | 26,485 | 62 | 284 | 0 | 0 | 1,804 ms |
| Seed 32 | `a63e6f6` | 69,855 | 24,527 | 33,336 | 66 | 203 | 0 | 0 | 1,841 ms |
| Seed 33 | `a63e6f6` | 69,300 | 32,315 | 30,257 | 59 | 271 | 0 | 0 | 1,880 ms |
| Seed 34 | `a63e6f6` | 72,972 | 56,263 | 12,684 | 19 | 30 | 0 | 0 | 1,880 ms |
| Seed 36 | `a63e6f6` | 69,745 | 22,115 | 32,420 | 71 | 253 | 0 | 0 | 1,915 ms |
| Seed 33 | `9998d06` | 69,236 | 31,735 | 31,404 | 60 | 261 | 0 | 0 | 1,839 ms |
| Seed 34 | `9998d06` | 72,972 | 57,082 | 13,440 | 19 | 31 | 0 | 0 | 1,790 ms |
| Total | | 493,582 | 258,966 | 180,026 | 356 | 1,333 | 0 | 0 | |

With a timeout of 2 s, the asking peer ends a query after 1,750 ms. At peers without a fault, 1,145 waits reached that
time, 38 reached 1,800 ms, and one 1,900 ms. All runs logged garbage collections, and those of `a63e6f6` also
[sampled stalls](deadlines.md#stalls-of-the-asking-peer) of the event loops.

## The fourth check

[The run logs](#twelve-machines) have its runs on twelve machines. Nine runs on one machine had 633,143 queries,
485 faults and 2,054 saved edits. It found no violation. The workloads had two gaps:

| Gap | Change |
| --- | --- |
| Queries share a version confirmation only if 2 s of their timeout remain | `record --timeout-ms`. An earlier run of seed 33 at `9998d06`, with the constant changed to 5 s, had 37,779 queries, 33 faults and no violation. |
| No peer had more than 256 rows for a query, so `RowFetch` never sent a second request | `init --large-results` |

Both are off by default, so the old seeds keep their workloads. Only the ten least queried senders get many rows, because
those are slow to verify: 11,657 queries on 24 peers took 77 s on 12 cores. For that reason the large workload on twelve
machines sends 7 queries a second from each host, not the 22 of that trial.

The checker's one table has no keys and no recursion. One-off scripts therefore tried those, and other changed paths, on
real processes:

| Path | Trial | Outcome |
| --- | --- | --- |
| Probes, and the NULL-last pass of `LIMIT` | 600 random queries on the letters example, with joins, `DESC` and offsets | All equal the reference |
| The same under faults | 3,600 queries from 24 clients, with 22 kills and pauses | The 1,489 complete answers equal the reference. No partial answer without a `LIMIT` had an invented row. |
| Recursion, bind joins and `LargeQueryPermit` | 20 queries on tables of 256 to 25,000 rows; 500 from 12 clients with 3 faults; 100 with a timeout of 300 ms; the 20 again | No wrong answer, and 306 refusals with 429. The last 20 were complete, so no asker had run out of permits. |
| Caches of WAL files | 196 commits, each followed at once by lookups. The 11 kinds of writer included checkpoints, open and killed connections, `VACUUM`, a restore, and replaced links and directories. | All 12,832 lookups were right |
| Planning | `RandomNetworkTest` with 6,000 networks from seed 7,300,000 | No failure |

## One-core hosts

The independent check of `e7f7171` was the first with one-core hosts. It had the workloads of [the run logs](#twelve-small-machines),
with 3 cores on the larger hosts, 15 partitions and 12 power losses. On one machine, 283,370 queries and 304 faults had no violation.

| Run | Queries | Complete | Partial | Faults | Saved edits | Late responses | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Base | 67,524 | 21,933 | 39,560 | 64 | 330 | 1 | 2,473 ms |
| Cached | 72,146 | 31,002 | 35,108 | 71 | 58 | 2 | 2,561 ms |
| Large, timeout 5 s | 12,566 | 4,764 | 6,934 | 40 | 75 | 0 | 4,798 ms |

All three were at a voter that shared one core with its recorder, and were sent 24 to 208 ms after the end of a restart or a pause.
[deadlines.md](deadlines.md#new-connections-on-a-saturated-core) has the causes and the fix.

**The first run had 5,903 violations of promise 4, and the checker was at fault.** Its old-disk fault restored the member list without
a sync, so a later power loss left an empty file, and four peers refused to start. All violations were failed connections and
recoveries, in 66,925 queries and 61 faults. The later runs synced those files from a script, and the base run was repeated once with
the same seeds and faults. The checker now syncs them itself. In the next check, a power loss followed that fault within a minute 16 times, and no start failed.

Saved filters were also tried by hand, over 32 restarts of a peer. While it was down, its file got commits, also from crashed
and exclusive writers, was replaced, or was overwritten with the same header, size and mtime, or its cache was damaged.
All 1,360 lookups were right, and only the 6 restarts without a change reused a filter.

## The check after the handshake fix

The run logs have its figures. Of the 329 queries with a timeout of 2 s that reached the one-core voter within a second of a restart or a resumption, the
slowest took 1,809 ms. The earlier check had only three late responses, so the reproduction on one machine is the stronger evidence.
On one machine, six runs each at `f3f9af6` and `96b9ee9` had 693,597 queries, 675 faults and no violation.

`verify` accepts every refusal, so the checking model also probed for wrong ones. Eight clients sent 80 queries a second to an idle peer, beside one slow client that
sent one. The cells are the eight clients' 429s, in three trials of 8 s:

| Slow client | `2f704c1` | `f3f9af6` | `96b9ee9` | `1341799` |
| --- | --- | --- | --- | --- |
| A handshake of 1.9 s | 0 of 1,935 | 626 of 1,940 | 0 of 1,936 | 0 of 1,938 |
| The body 0.3 s after the headers | 643 of 1,941 | | 505 of 1,937 | 0 of 1,940 |

1. **The handshake fix caused the first.** The slow client's query missed its deadline, which the asker took for congestion.
2. **The second was older.** A request's age was taken from its headers, so an upload looked like a late read.

Both times now reach the router as the transfer time, which shortens the timeout and is no load signal. The first regression test passed with the
bug planted, since only `shedRequest` refuses; it now calls that. The last fix came after the runs on twelve machines, and was checked on one machine only.

Those runs had about a tenth fewer complete answers than at `e7f7171`. Side by side, `2f704c1` and `1341799` had 44.5% and 43.8% with seed 101, and 55.6% and
55.7% with seed 103, so these fixes are not the cause.

## Open

- Six of the 217,003 queries on twelve machines got 503 with `outcome_unknown`, the transport's code for a silent coordinator. For a read,
  `unavailable` would be clearer. A query that its upload leaves a few milliseconds can get `version_unconfirmed` on a healthy network.
- With `Expect: 100-continue`, the peer's own delay before that reply counts as upload time. It is then no load signal, and a timeout below a second omits it.
- Only 22% of the queries on twelve machines were complete, after 38% in the check before. The later check had over twice the partitions and power losses in a run, and fewer cores.
- On twelve machines, five of the six repeated runs had 4% to 20% fewer complete answers than in the second check. The
  wide run had 11,465 refusals with 429, after 7,620 in the third. The roles run had 16,601, in bursts that peaked at the
  cold start and around partitions. These are single runs on different machines, so the cause is not established.
- The late responses of seed 14 came from evaluation on the event loop. Folding `x + a + b` did matter:
  [deadlines.md](deadlines.md).
- A cold, overloaded cluster still fails with 503 in its first seconds: [admission.md](admission.md).

## Databases, delayed changes and causes

The checker found no wrong answer in over a million queries, yet `147c370` had several. Its peers had one SQLite table that was
never reloaded, and it accepted every refusal.

| Question | Choice | Rejected |
| --- | --- | --- |
| Seeing read skew | A writer exchanges two codes in both tables, and no query selects the code. A mixed read pairs a letter with the other bundle, which shows in partial answers too. | A new code each time: a mixed read then only lacks rows |
| Hitting a window of a few milliseconds | Bursts of 400 ms on one peer, with a client that asks for its rows back to back | A steady rate on all peers |
| A duplicate that reaches the leader late | A TCP proxy that holds one member's open connections. The member is led there by a hosts file. | Pausing the leader, which deposes it |
| A request whose outcome is unknown | It explains one change, and none that was acknowledged before it began | Any number, as before: one failed `DELETE` excused all later ones |

On `147c370`, 16 peers, seed 1 and the phase `databases` for 60 s, these answers lacked rows of a covered peer:

| Concurrent change | PostgreSQL | MariaDB | SQLite |
| --- | --- | --- | --- |
| Codes exchanged in two tables | 55 | 24 | 13 |
| Both tables swapped | 17 | 13 | 6 |
| `TRUNCATE` or `DELETE`, and `INSERT` | 18 | 0 | 0 |
| `DROP` and `CREATE` | 8 | not transactional | 0 |

126 of these 154 also had a row that no committed state holds. The same run had three more faults. A PostgreSQL peer took a
recreated table for a dropped one, and withheld it for good. File replacements in WAL mode corrupted one member's database, so
that 131 of its own writes failed. Two other peers with such files died of `SIGBUS` in SQLite.

With the registry of `147c370`, the phase `changes` had four delays. One held a `DELETE` that changed nothing, and version 18
then deleted the mapping that version 17 had saved. Restarting a peer with a newer build made it unreached in that run, so only the
phase `databases` is meaningful across builds.

The first run with causes had 464 timeouts and refusals in the first 10 s of a cold cluster, on a machine with a load of 50 to 78 on 32
cores. That is the documented limit of a cold start, so the script now sends 20 s of unverified queries first.

### Runs on all engines

16 peers, on 32 cores that other work kept at a load of 50 to 115. Single runs.

| Commit | Seed | Phases | Queries | Wrong answers | Changes that took effect twice | Events without a cause |
| --- | --- | --- | --- | --- | --- | --- |
| `c7d38bb`, before one state for each query | 1 | All, 60 s each, no warm-up | 11,913 | 67 | 0 | 468 |
| After `9f2da12`, before retried no-ops were logged | 2 | All, 70 s each | 13,857 | 0 | 2 of 5 delayed `DELETE`s | 97 |
| `587dfee` | 3 | All, 45 s each | 8,985 | 0 | 0 of 3 | 75 |
| `587dfee` | 4 | `faults`, 200 s | 14,299 | 0 | 0 | 526 |
| `587dfee` | 2 | `changes`, 75 s | 1,493 | 0 | 0 of 4 | 0 |

In the first two runs a concurrent write also excused a timeout, so their last column is too low. The events without a cause
have three kinds. They have not been repeated on an idle machine.

1. **Healthy peers time out in a join**, most often on servers, and often just as a voter or another peer restarts. One guess was that a
   silent peer uses up the deadline. It does not: with a paused peer, 12 joins ended within 0.6 s and lacked only that peer. Two
   such answers came without any fault, while lookups took 400 to 900 ms for lack of CPU.
2. **429 outlasts a fault**, by up to 6 s, at 60 queries a second.
3. **`rewriting_limit`** in four answers, 1.5 s after a coordinator had returned with an empty disk.

At `cc70f38`, on 8 cores with no other work, all four phases at 120 s each had no violation and no event without a cause: 25,442
queries, 19 faults and 178 saved edits.

## Snapshots

This extension was written from the documented promises, by a model that had written none of the snapshot code.

| Promise | Check |
| --- | --- |
| A snapshot is one committed state, with all that was committed before the request | The rows lie between those at the request and at the response of the publish. Maintenance changes both tables at once. |
| Queries never touch the database | A later commit must be invisible, and no write explains an unreached snapshot member. |
| Every later query uses the publish or a later one, also with `version` | Data versions of answers and of publishes |
| A publish survives crashes, and a lost disk while a listed mirror keeps it | A member may be unreached only if it and all listed mirrors have a fault or have lost their files. |
| After 503 a publish may take effect, until a later one is acknowledged | The upper bound is the query itself, until that later one. |
| A data version fixes every snapshot | Lookups with one data version must agree on the letters that the bounds leave open. |
| No withdrawn row or departed member returns | The bounds, and no row of a member between its leave and its join |
| Mirrors erase withdrawn rows | A search of their files for the shelfmarks |
| A change of `publish` takes effect with its publish | The response tells the mode, and the bounds follow it. |
| A restored member refreshes only after a publish on command | The upper bound is the restore. |

Not checked: that a layout changes only with a publish, the time in `GET /v1/peers/NAME`, and a power loss that drops unsynced writes. A
limit on file sizes stands in for a full disk, so writes fail with `EFBIG` and not `ENOSPC`.

Recording each member's own refreshes was rejected, since only the system under test could report them. Most members therefore have `refresh: manual`, for which
the bounds are equal unless a commit overlaps the publish.

**Planted faults.** In a build in which one member acknowledged its previous snapshot for 30% of its publishes, and one mirror deleted no file, a run
of 30 s without other faults reported 19 answers with missing rows, all of that member, and that mirror. It reported nothing else.

**A wrong expectation.** The first run reported `layout_changed` for queries with `version` from a time when the member was live. Its columns were
the same, but a layout also tells which are indexed. That is now an accepted cause.

**Runs** of `bench/check-history`, on a 32-core machine whose load average was 60 to 500 from other work, so that a restart took up to 30 s. For the last two it was 12 to 58.

| Members | Seed, peers | Phases, seconds of each | Commit | Answers | Complete | Acknowledged publishes | Violations of 1, 2, 3 or 5 | Of 4 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mixed | 2, 16 | `snapshots faults databases`, 110 | after `9a93af2` | 19,864 | 17,880 | 1,174 | 0 | 96 |
| Mixed | 4, 12 | `snapshots`, 200 | `847332b` | 9,676 | 4,776 | 716 | 0 | 175 |
| Live | 5, 12 | all four, 60 | `847332b` | 10,426 | 8,152 | | 0 | 1,212 |
| Mixed | 6, 12 | `databases caches snapshots faults`, 80 | `fd561d9` | 19,559 | 15,071 | 1,007 | 0 | 1,803 |
| Live | 7, 12 | all four, 70 | `fd561d9` | 13,895 | 9,612 | | 0 | 2,171 |
| Mixed | 8, 10 | `snapshots`, 100 | `0c89b32` | 5,156 | 2,616 | 484 | 0 | 30 |
| **Mixed** | 9, 12 | `databases caches snapshots faults`, 60 | `3534f7a` | 16,520 | 14,973 | 1,068 | **0** | **0** |
| **Live** | 10, 12 | all four, 55 | `3534f7a` | 10,889 | 9,530 | | **0** | **46** |

Nearly all violations of promise 4 in the first six are timeouts and refusals without a recorded fault, which such a load causes by itself. These four findings were fixed, and [checked again](#the-check-after-those-fixes):

1. **A brief lock fails lookups.** With seeds 5 and 7, a live member with a rollback journal gave `database_error` to two queries each, during
   a commit of 100 to 180 ms and with over a second of their timeout left. The suspect is `Worker.waitForSnapshot`, which waits for half of
   the first task's remaining time, after which the whole batch fails.
2. **A publish took 19 s** with seed 6, while its owner found one mirror silent and two voters were paused in turn.
3. **A table swap on MariaDB took 2.1 s** with seed 10, instead of 70 ms. That is the peer's `lock_wait_timeout`, so its transaction probably blocked the swap.
   32 queries listed the member with `timeout`, and then seven with `overloaded`. The run's other seven violations are timeouts in one join, whose asking peer was paused.
4. **`round_trip` refuses the checker's edits.** They overwrite `stamp` on cycles, so since `3534f7a` a third to a half of them get 400, and fewer
   versions are tested. The revision needs a column that is NULL in stored rows, or an `ONLY` rule.

## The check after those fixes

A model that had written none of the code repeated the check, with 12 peers, phases of 90 s and, unless noted, a load average under 10 on 32 cores.

| Members | Seed | Commit | Queries | Faults | Violations of 1, 2, 3 or 5 | Of 4 |
| --- | --- | --- | --- | --- | --- | --- |
| Live | 10 | `e3faa30` | 18,933 | 26 | 0 | 0 |
| Mixed | 31 | `e3faa30` | 25,533 | 59 | 0 | 4 |
| Mixed | 31 | `2ac9130`, load up to 64 | 25,235 | 43 | 0 | 0 |
| Mixed | 41 | `2ac9130`, load up to 64 | 25,427 | 44 | 0 | 28 |
| Mixed | 42 | `b7e124d`, load 23 to 40 | 25,154 | 67 | 0 | 22 |

The last three have both changes below.

**Stand-ins.** 49 of those 50 timeouts are in seven answers that began while both coordinators were down or paused. In six of them the asking peer was no coordinator. All asking peers
had started cold planners at once; they now share [one stand-in](coordinator-choice.md#one-stand-in).
The other timeout is of a live member in a join while a relay was paused. Its cause is not established: a forced pause of a relay left all of 420 answers whole.

**A late start.** The four of seed 31 were in two joins that had waited 1.67 s of their 2 s in the socket of a paused asking peer. The remaining 70 ms
did not suffice for two healthy members on servers. Seed 10 had shown the same before, and no fix had addressed it. The coordinator
refused a query without time only after a wait for its version. It now also does when such a query ends with a timeout. Refusing it
before it runs was rejected: the lookups that arrived with it took 30 ms and were complete.

**The strictness of the edits.** `e3faa30` moved the revisions into `ONLY` rules, which mark only the source's own rows. To measure the effect, we recorded 60 s
with seed 33, one edit a second and no faults, relabelled each answer with the version before its own, and counted what `verify` found in the rows.

| Revisions | Saved edits | Stale versions found | Stale answers found |
| --- | --- | --- | --- |
| A quarter of the mappings overwrite `stamp` | 46 of 54 | 27 of 44 | 726 of 2,826 |
| Half add a copy in an `ONLY` rule | 54 of 54 | 37 of 52 | 344 of 2,887 |
| That, and a quarter fill `revision` (chosen) | 54 of 54 | 45 of 53 | 927 of 2,867 |

So the `ONLY` rules alone halved the chance of finding a single stale answer. The column `revision` is NULL in stored rows, so `round_trip` accepts it on cycles.

**That NULL hid lost paths.** A row with a revision subsumed its copy from a path without one, so no answer had to hold the latter. A rule that fills `revision` now drops
`no_revision`, which makes the pair as distinct as the overwritten stamp was. Storing a value in `revision` would have brought the refusals back. The query variants, which
had never read `revision`, select both and filter on them.

To plant the fault, every row that a marked one had subsumed was removed from the lookups of a recorded run (seed 42, 12 peers). That changed 11,012 of 14,654 answers, of which the
earlier checker could have reported none. `verify` reported 10,966; it requires no row of an unreached peer or of a concurrent write.

**On release 0.1.0,** 45 s of the `databases` phase with 8 peers then gave 151 answers with missing rows. 46 overlapped a reload on PostgreSQL, 55 a table swap, and 50 an update of both tables.

## Under other load

Mixed runs of 12 peers with phases of 90 s, on 24 of 32 shared cores. None had a violation of promises 1, 2, 3 or 5, or a late response.

| Build | Seed | Load average | Queries | Those with an event without a cause | Finding |
| --- | --- | --- | --- | --- | --- |
| Before the shared stand-in | 42 | About 40 | 24,502 | 0 | The earlier failure needs more contention. |
| With it | 41 | About 50 | 24,829 | 0 | |
| With it | 42 | Up to 109 | 23,760 | 13 | All in 30 s without a fault, while the median query took 100 to 530 ms. |
| With it | 42 | About 50 | 24,688 | 1 | The coordinator was paused during the query, and then listed every peer as `timeout`. Such a query now gets 503. |
| With it | 43 | Up to 76 | 25,626 | 2 | A coordinator that had just restarted took all queries, since the other was down. |
| With that 503 too | 41; 42 | 100 to 158 | 23,315; 22,998 | 131; 126 | Most were in the first 30 s, before any fault. |
| With that 503 too | 44; 45 | 90 to 135 | 24,297; 24,232 | 12; 21 | Not analysed. |

**Open.** The last build has not run on a machine with idle cores. Refusing every timeout of a coordinator that still warms up would remove the finding of seed 43, but
also the `partial` answers of a network that has just started with a slow member.

## The enumeration of cycles

With the same shelfmarks and identifiers at all peers, a sample of 200 networks did not finish in 280 s. The time went to the
reference evaluator's wide queries, whose two joins by value are cubic in the number of paths. Sharing values only between two
neighbours was not enough. Larger rings now ask for both roles of one letter and for the senders of all; about one in a hundred still takes over 10 s.

## Run logs up to `147c370`

None of the following runs violated a promise. The hosts were AMD EPYC virtual machines, whose speed varies, and each run began with cold JVMs.
Queries that are neither complete nor partial were refused, or went to a peer that was down or cut off. The fault counts
exclude changes of layouts, roles and clocks. Violations are those of all four promises. The longest wait is that at a
peer without a fault; the timeout was 2 s unless stated.

### Twelve small machines

12 peers over HTTPS, on nine machines of 2 cores and three of 1 core, with start-up caches. There were 5 voters, 3 relays and 2 coordinators; a voter,
a relay and an ordinary peer had the one-core machines. Each host also ran `record --faults 0.05`, on one core with the query rate in parentheses.
Its seed was 100 times the network seed, plus the host's index, plus 100,000 for each power loss; the one-core voter's were chosen beforehand for their pauses and restarts.

| Workload | Network seed | Duration | Further options |
| --- | --- | --- | --- |
| Base | 111 | 260 s | `--queries 25` (10) `--writes 2 --edits 0.12` |
| Cached | 112 | 260 s | `--queries 25` (10) `--query-variants 2 --writes 0 --cache-probes 0.1 --edits 0.02` |
| Large | 113, with `--large-results` | 150 s | `--queries 6` (3) `--query-variants 1 --writes 0.2 --cache-probes 0.2 --edits 0.05 --timeout-ms 5000` |

| Run | Commit | Queries | Complete | Partial | Faults | Saved edits | Violations | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Base | `f3f9af6` | 68,061 | 14,825 | 39,089 | 77 | 309 | 0 | 1,854 ms |
| Cached | `f3f9af6` | 68,769 | 13,864 | 37,354 | 90 | 56 | 0 | 1,906 ms |
| Large, timeout 5 s | `f3f9af6` | 11,806 | 2,432 | 7,325 | 51 | 63 | 0 | 4,921 ms |
| Base | `96b9ee9` | 68,367 | 16,789 | 40,796 | 76 | 322 | 0 | 1,959 ms |
| Total | | 217,003 | 47,910 | 124,564 | 294 | 750 | 0 | |

The faults include 50 partitions (21 one-way) and 36 power losses, four of them of all hosts. Disks were replaced 19 times during those. One later
fix, to how an upload counts toward the timeout, was checked on one machine only.

### Twelve machines

Commit `38f1bbb`, with more workloads. Each machine had 4 cores; there were 5 voters, 3 relays and 3 coordinators. The first three runs lasted 420 s, the others 330 s.
Every host ran `record --faults 0.025` with:

| Workload | Peers | Network seed | Further options |
| --- | --- | --- | --- |
| Base | 24 | 1 | `--queries 20 --writes 2 --edits 0.12` |
| Roles | 24 | 43 | The same, and `--role-changes 0.5` |
| Cached | 24 | 42 | `--queries 20 --query-variants 2 --writes 0 --cache-probes 0.3 --edits 0.02` |
| Wide | 60 | 41 | `--queries 5 --query-variants 10 --writes 0 --cache-probes 0.5 --edits 0.03` |
| Large | 24 | 44, with `--large-results` | `--queries 6 --query-variants 1 --writes 0.2 --cache-probes 0.2 --edits 0.05 --timeout-ms 5000` |

| Run | Queries | Complete | Partial | Faults | Saved edits | Violations | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Base | 106,645 | 40,555 | 53,482 | 82 | 508 | 0 | 1,805 ms |
| Wide | 79,245 | 33,042 | 27,213 | 84 | 131 | 0 | 1,853 ms |
| Large, timeout 5 s | 38,370 | 19,562 | 15,979 | 94 | 230 | 0 | 4,731 ms |
| Cached, skewed clocks | 85,458 | 38,816 | 33,542 | 82 | 75 | 0 | 2,039 ms |
| Roles, skewed clocks | 83,573 | 29,446 | 31,078 | 54 | 476 | 0 | 1,829 ms |
| Cached, skewed clocks, slow network | 90,393 | 37,643 | 45,462 | 87 | 83 | 0 | 1,842 ms |
| Wide, partitions at relays | 64,562 | 19,245 | 35,296 | 79 | 111 | 0 | 1,799 ms |
| Total | 548,246 | 218,309 | 242,052 | 562 | 1,614 | 0 | |

The faults include 103 partitions (39 one-way) and 46 power losses that dropped unsynced writes. Nine of those hit all
hosts, four of them with two peers' state erased. In the base run, one voter's host only queried, and was replaced by a
new machine. Skewed clocks jumped every 30 s, to up to 2 hours from the true time. The slow network had round trips of 30
to 60 ms and lost 0.5% of its packets.

Status 429 ended 20% of the queries in the roles run, where the coordinators changed about once a second, 14% in the wide
runs, and up to 4% in the others.

### One machine

Commit `1341799`, with 8 cores for 12 peers and the recorder, no start-up caches, and the commands of the manual.

| Seed | Further options | Queries | Complete | Partial | Faults | Saved edits | Violations | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | | 63,237 | 27,686 | 30,937 | 61 | 240 | 0 | 1,830 ms |
| 102 | `--role-changes 0.5` | 63,181 | 26,379 | 29,856 | 68 | 237 | 0 | 1,820 ms |
| 103 | `--writes 0 --edits 0.1 --faults 0.3 --cache-probes 0.6 --query-variants 20` | 66,509 | 37,052 | 22,971 | 53 | 22 | 0 | 1,826 ms |
| 104 | `init --large-results`, and `--timeout-ms 5000` | 63,281 | 24,339 | 32,456 | 61 | 229 | 0 | 4,990 ms |
| 105 | Those of 103 at half the query rates, for 240 s; peers with `-XX:ActiveProcessorCount=1` | 27,144 | 17,414 | 6,820 | 40 | 24 | 0 | 1,780 ms |
| 106 | HTTPS, through `cluster init --hosts` | 63,487 | 31,698 | 23,203 | 56 | 259 | 0 | 1,868 ms |
| Total | | 346,839 | 164,568 | 146,243 | 339 | 1,011 | 0 | |

### Faults during a reply

Five peer processes on 6 cores of a shared machine, one trial each. The reply had 18 MB, and the timeout was 5 s.

| Event | Outcome |
| --- | --- |
| The source is killed, paused or throttled mid-reply | `partial` with the source unreached, after 0.9, 1.9 and 4.2 s |
| The same at its relay | `complete` after 2.8 and 3.0 s; `partial` after 4.2 s |
| The same at the coordinator | `partial` after 1.6 and 3.2 s; 503 after 4.8 s |
| A view never ends, with or without rows; timeout 2 s | `partial` after 1.5 s |
| The deadline passes or the client disconnects while that view runs | The source's CPU use falls from one core to at most 2% of one, over the next 500 ms |

### Limits under a small heap

Requests at and past the limits on [SQL](../docs/sql.md#limits) and [answers](../docs/querying.md#limits) were sent to 8 SQLite peers with
heaps of 128 MiB, and 64 MiB for ordinary peers. The 49 cases covered request size, nesting, rules, planning work, and the
number and width of rows, with up to 16 requests at once. No peer ran out of memory, and the query after each case was
complete. An [oversized value](../docs/databases.md#load) in any database gives `database_error`.

### Overload

This is one run at commit `e5d67f2`, with 40 peers on 40 one-core AMD EPYC virtual machines, network seed 1 and the
default roles. Five clients each sent a fifth of the [benchmark's](../docs/benchmark.md) mix over HTTPS. Capacity, the highest
step with 99% complete answers, was 1,200/s. The limits were [tuned on this network](admission.md#forty-machines).

| Load | Seconds | Complete, as a share of capacity | 429 | Its p50 and p99 at the slowest client | Connection closed |
| --- | --- | --- | --- | --- | --- |
| 6,000/s | 0 to 10 | 83% | 4,812/s | 4; 1,938 ms | 139/s |
| 6,000/s | 10 to 20 | 94% | 4,870/s | 3; 1,513 ms | 0 |
| 6,000/s | 20 to 30 | 115% | 4,637/s | 4; 169 ms | 0 |

No response came after its timeout of 5 s. Goodput can exceed the capacity, because the JVMs are still compiling.

- **Closed connections.** A peer that cannot keep up with TLS handshakes closes the connections that have waited for a
  second. Clients should treat that like a 429.
- **Recovery.** At half the capacity, 6% of the queries got 429 in the 10 s after the burst, and none in the next 10 s.
- **A greedy asker.** While one peer was sent 2,500 lookups a second, all lookups at the others were complete, with a p99
  of at most 163 ms.
- **Heavy queries.** Beside 11 queries for all letters of the network in 40 s, all lookups were complete, with a median of
  25 to 68 ms and a p99 of 0.3 to 0.8 s. Six of the 11 got partial answers, four 503 and one 429.

800 warm peers on [one machine](simple-benchmark.md#one-machine) answered all of 1,600 queries a second, the highest step tried. At
6,000/s they gave 1,253, 1,567 and 1,656 complete answers a second in each 10 s, and 429 to all other queries, within 3.5 s.
All lookups beside the greedy asker and the heavy queries were complete there too, the latter with a p99 of 0.8 to 2.7 s.

## Totals up to `3534f7a`

| Setup | Queries | Complete | Partial | Faults | Saved edits | Violations of 1 to 3 | Events without a cause | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bench/check-history` at `cc70f38`, 16 peers on 8 cores | 25,442 | 19,708 | 3,726 | 19 | 178 | 0 | 0 | 1,727 ms |
| 12 machines of 4 cores, with partitions and power losses | 548,246 | 218,309 | 242,052 | 562 | 1,614 | 0 | not checked | 2,039 ms |
| 12 machines of 1 or 2 cores, likewise | 217,003 | 47,910 | 124,564 | 294 | 750 | 0 | not checked | 1,959 ms |

The other queries were refused, or went to a peer that was down or cut off. The longest wait is that at a peer without a
fault, with a timeout of 2 s. On an overloaded machine the check fails, because healthy peers time out.
At `3534f7a`, a run of 12 live and snapshot members had 16,520 answers, 1,068 publishes and no violation. One of 12 live members had 10,889 answers,
and 46 unreached peers [without a cause](#snapshots).
The runs on 12 machines had an earlier build, one SQLite table at each peer, and no maintenance. The
[section above](#runs-on-all-engines) has each run.

## On a quieter machine

At `bc699e53`, seeds 41, 42 and the new 47 ran side by side at a load of 25 to 30, each pinned to its own cores. None had a violation.
Seed 42 had failed in each earlier run, all at higher loads. Each run had 12 live and snapshot members, and the phases `databases caches snapshots faults` for 90 s.

| Seed | Queries | Complete | Partial | Faults | Publishes | Longest wait |
| --- | --- | --- | --- | --- | --- | --- |
| 41 | 25,209 | 22,141 | 2,191 | 51 | 1,326 | 1,757 ms |
| 42 | 24,741 | 21,187 | 3,024 | 77 | 1,474 | 1,500 ms |
| 47 | 25,453 | 22,492 | 2,152 | 46 | 1,481 | 1,697 ms |

An independent review compared the checker with that before the marked revisions, on 600 pairs of random networks with planted faults. It caught all 18,918 wrong answers and all 39,486
lost rows. But copies of one letter now fill a short page, so that `LIMIT 5` showed a deleted letter 180 times for 263. Pages of 6 and 10 rows, which restore that, are now drawn too.

## Snapshots and database servers on real machines

No earlier run had cut the power of a snapshot member, a mirror or a database server. A model that had written none of that code did so, with a PostgreSQL and
a MariaDB server on each host. It also made the changes below, which no second model has reviewed.

### The checker after a power loss

| Gap | Change |
| --- | --- |
| A fault or a publish whose recorder had died never ended. It excused its peer, or hid a commit that no publish covered, for the rest of the run. | It ends with the next recorder's start of that peer. |
| Restored snapshots and the edited `peer.yaml` were not synced. | They are. |
| `audit` ran on one host, so it searched only that host's mirrors. | It runs on each. |
| After a power loss between a leave and its join, the restart joins the peer, whose rows would have counted as those of a departed member. | The next recorder's start counts as a join. |
| In the first run no peer recovered. A member had published while `note` was renamed, and then lost its disk. It rightly took `note` for a new column, and withheld it. | The recorder runs `accept-layout` after it has erased a disk. |

### Runs before the last fix

One machine has 8 cores and 16 peers. Seeds 205 to 207 ran only the phases `faults` and `snapshots`, for 200 s each. The faults here are the recorders' own; the runs
on 12 machines had 29, 29 and 17 further ones, and that on 40 had 5. No run had a wrong row, a lost change or a stale version.

| Machines | Members | Seed | Build | Queries | Faults | Late responses | Requests with an event without a cause | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | Mixed | 201 | `70a53ad5` | 88,036 | 89 | 35 | | No recovery, as above |
| 1 | Mixed | 202 | The same | 37,098 | 61 | 0 | 3 | |
| 1 | Live | 203 | The same | 24,758 | 32 | 0 | 0 | |
| 40 | Mixed | 204 | Before the fixes | 66,918 | 186 | 0 | | One reference answer was not final |
| 1 | Mixed | 205; 206; 207 | The same | 84,618 | 288 | 0 | 3; 7; 10 | |
| 12 | Mixed | 201 | With 1 and 2 | 84,116 | 79 | 19 | | |
| 1 | Mixed | 205; 206; 207 | The same | 85,309 | 336 | 0 | 0; 9; 25 | |
| 12 | Live | 210 | `165b1843`, with 3 too | 80,414 | 41 | 0 | | |
| 1 | Mixed | 205; 206; 207 | The same | 85,667 | 355 | 0 | 113; 4; 0 | |
| 1 | Mixed, `databases caches` | 208 | The same | 26,851 | 0 | 0 | 0 | |
| 1 | Live | 209 | The same | 19,410 | 30 | 0 | 1 | |

Three causes were in the system. The tests of 2 and 3 fail without their fixes.

1. **Split votes in a row.** After a restart of all voters, four of them timed out within 85 ms of each other in two elections, and a third election failed too. MicroRaft adds
   up to 100 ms to our timeout of 3 s, and a candidate's flush on a busy machine can take longer. `RaftExecutor` now adds up to 1.5 s. In the eight later runs on one machine,
   no voter timed out twice.
2. **A slow member cost healthy ones their rows.** It used up a join's last round, after which the other live members could not repeat their reads on one state.
   The rows are merged by then, so the repetition now gets two thirds of the merge margin. A reserve in every round was rejected, since it would shorten
   the last round of all joins.
3. **Repeated reads took a silent relay.** A relay that had just started or paused was not yet suspected. The rounds took a second route after 300 ms, but a repetition must
   not arrive twice, so it waited until the deadline. Such calls now avoid a relay that has been silent since a hedge. Marking that relay as slow was rejected, since one long
   collection would then cost it 20 s of slow start. Sending all repetitions directly would connect each coordinator to each member.

The counts do not show a gain, because one burst decides each run. Of the 113, 104 came from a member that restarted as `snapshot` just before all voters were killed.
It no longer reads its database, and its first publish was saved 11 s after `cluster start` had returned. That is the safe choice, and is now a documented limit.
Of the 25, 23 came in one second in which a coordinator and one relay had just started, the other relay was paused, and 2% of the CPU was idle. The late responses were all at
coordinators with two cores.

## The check of release 0.2.0

These are all runs of commit `64c94497`, which precedes release 0.2.0 and all fixes since. They ran on AMD EPYC virtual machines whose speed varies. Each had members on SQLite, PostgreSQL and MariaDB, and a timeout of 2 s.
They found no wrong answer, and lost none of 2,861 mapping changes and 14,143 publishes. On saturated hosts, promise 4 did not always hold. Only 2 of the 14 runs passed without a finding.

| Machines | Members | Seeds | Queries | Complete | Partial | Faults | Wrong answers | Late responses | Queries with a timeout or refusal without a cause | Longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 16, live and snapshot | 311 to 315 | 189,192 | 164,369 | 16,085 | 381 | 0 | 0 | 8 | 1,817 ms |
| 1 | 16, live | 321 to 325 | 123,978 | 96,007 | 20,129 | 162 | 0 | 0 | 25 | 1,844 ms |
| 12 | 12, live and snapshot | 301 | 114,433 | 27,472 | 17,258 | 159 | 0 | 262 | Not checked | 3,232 ms |
| 12 | 12, live | 303 | 119,082 | 35,823 | 59,561 | 73 | 0 | 30 | Not checked | 2,791 ms |
| 40 | 40, live and snapshot | 302 | 89,818 | 54,934 | 26,902 | 229 | 0 | 0 | Not checked | 1,876 ms |
| 40 | 40, live | 304 | 80,517 | 37,307 | 37,407 | 96 | 0, see below | 0 | Not checked | 2,023 ms |
| Total | | | 717,020 | 415,912 | 177,342 | 1,100 | 0 | 292 | 33 | |

The remaining queries were refused, or went to a peer that was down. The longest wait is that at a peer without a fault.

- **Late responses** all came from coordinators on two cores, within a minute of their start, while at most 3% of the CPU was idle.
- **Timeouts and refusals without a cause** came while at most 14% of the CPU was idle, nearly all while other peers restarted.
- **Seed 304.** For 3,929 answers the reference evaluator stopped at its limit of 100 paths, so `verify` reported them, 1,406 also for rows that it had not derived.
  With a limit of 10,000, the same answers all passed.
- **Seed 303.** One MariaDB server could not read a table after a power loss, and crashed. Its member stayed unreached with `database_error`, which `audit` reports as a failed recovery.
- **Seed 323.** One delayed change could not be injected, because all voters were killed meanwhile.

### Method

Each run on one machine had 8 cores. Omit `SNAPSHOTS` for live members only.

```sh
SEED=311 SNAPSHOTS=1 bench/check-history target/mixed
```

The others followed the steps for [several hosts](../docs/testing.md#the-history-checker) for 480 s, after 20 s of unverified queries. Each machine had a peer, its recorder and both
database servers, on 2 cores; the coordinators among the 40 had 8. A recorder's seed was 100 times the network's, plus the host's index, plus 100,000 for each restart.

| Machines | Relays, coordinators | `record` on each | At a snapshot member also |
| --- | --- | --- | --- |
| 12 | 2, 2 | `--queries 20 --writes 1 --edits 0.06 --faults 0.02 --maintenance 0.05 --query-variants 1` | `--publishes 0.3 --snapshot-faults 0.03` |
| 40 | 4, 4 | `--queries 4 --writes 0.3 --edits 0.012 --faults 0.008 --maintenance 0.02 --query-variants 0.1` | `--publishes 0.1 --snapshot-faults 0.01` |

Their faults include 44 partitions of 6 to 8 s, of which 14 were one-way, and 22 crashes or pauses of database servers. They also include 29 power losses that dropped
unsynced writes, 12 of them on all machines at once.

### Each run

Each seed was new, and ran once. The runs on one machine were:

| Members | Seed | Queries | Faults | Queries with an event without a cause | Lines that `verify` reported | Longest wait |
| --- | --- | --- | --- | --- | --- | --- |
| Mixed | 311 | 37,367 | 70 | 3 | 5 | 1,817 ms |
| Mixed | 312 | 37,277 | 78 | 0 | 0 | 1,779 ms |
| Mixed | 313 | 38,827 | 87 | 1 | 1 | 1,753 ms |
| Mixed | 314 | 38,259 | 67 | 3 | 21 | 1,759 ms |
| Mixed | 315 | 37,462 | 79 | 1 | 1 | 1,758 ms |
| Live | 321 | 24,621 | 30 | 11 | 37 | 1,842 ms |
| Live | 322 | 25,253 | 36 | 1 | 1 | 1,741 ms |
| Live | 323 | 24,747 | 31 | 1 | 8 | 1,844 ms |
| Live | 324 | 24,849 | 33 | 3 | 16 | 1,748 ms |
| Live | 325 | 24,508 | 32 | 9 | 38 | 1,807 ms |

Four of the 33 got 503, and the others listed healthy peers with `timeout`. Each burst began with a join. Two had no fault nearby, but the hypervisor took 27% and 64% of the CPU.

**Rows that seemed invented.** Seed 304 had 1,406 answers with rows that follow from no committed data. All were among the 3,929 whose reference answer was not final: the marked
revisions make paths distinct, and one peer had over 100. To decide them, the recorded answers were verified again with `ChaseLimits.instanceCount` at 10,000 and nothing else changed.
None had a violation. The checker in the repository still has the limit of 100.

The checker's change `396bb25b` had an independent review. It bounds interrupted faults and audits all mirrors, which is stricter. It counts a start as a join only if
another recorder had made the peer leave, and accepts a layout after an erased disk as an administrator would.

**A damaged server.** With seed 303, InnoDB on one host lacked an index of `letter` after a power loss, and the recorder's own writes failed too. Each of the 12 audits reported the
8 peers that depend on that member. All 96 answers lacked only it.

**Causes on several machines.** `verify` only counts these, so they were compared with the times of the unrecorded faults. Each of those excused everything until 3 s after its
end, and a power loss for about 12 s. That is lenient, since it covers over half of a run.

| Machines | Seed | Requests with an event without a recorded cause | Of those, outside these times |
| --- | --- | --- | --- |
| 12 | 301 | 12,132 | 3,101 |
| 12 | 303 | 28,401 | 3,464 |
| 40 | 302 | 11,490 | 0 |
| 40 | 304 | 16,878 | 27 |

**Open.** Two coordinators with two cores each do not keep up with about 250 of these queries a second while they restart this often. Seed 301 lost all power five times, and half of its queries
were refused. Refusals with 429 went on for 20 s and more after such a restart.

## An independent check after release 0.2.0

A model that had written none of the code wrote this load and its checker, which are not in this repository. Each run has ten peer processes with five voters, and live and snapshot members on SQLite, PostgreSQL and MariaDB.
It records queries with a timeout of 2 s, commits, publishes and mapping edits, and checks every response against the five promises. Its faults are kills, pauses, partitions, delayed, lossy and reset links,
full and old disks, lost files, database crashes, overload, role changes, leaves and switches of `publish`. The runs of each row shared one machine of 32 threads.

| Commit | Seeds and duration | Idle CPU | Queries | Complete | Partial | Faults | Wrong answers | Lost changes | Late responses | Failed runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `5db5f704` | 901 to 907, 13 min; 908 to 910, 7 min | 6% | 112,163 | 75,892 | 25,989 | 486 | 0 | 0 | 3 | 2 of 10 |
| `ca8d72af`, one fix earlier | 901 to 907, 14 min | 44% | 116,682 | 83,507 | 24,805 | 419 | 0 | 0 | 0 | 1 of 7 |

The remaining queries were refused, or went to a peer that was down. The first row has 23,803 acknowledged mapping changes and 18,153 publishes.

- **The late responses** took 2.28, 3.47 and 3.99 s, with seeds 903 and 905, while other tests saturated the machine. Few other queries ended meanwhile at any peer, so the recorder may have stalled. They were not traced.
- **Seed 904 of `ca8d72af`** stopped early: after TCP resets, a healthy member stayed unreached. `5db5f704` [fixes that](bugs/lost-first-pong.md).
- **Needless `partial` answers** fail no run. The first row has 26 without a fault, and 104 entries for a healthy peer during another's fault. The second has 338 and 85.

## How the test network and the faults are built

Every mapping shifts a number, and some filter rows. Half add a copy of the source's rows with their revision, and a quarter write the revision into relayed rows too, so
that rows reveal the version. Those drop another column, so that no path's rows subsume another's. Snapshot members have, in turn, two chosen mirrors, one named mirror, a refresh every 3 s, and no mirror.

| Fault | Method |
| --- | --- |
| Maintenance | For 400 ms, one peer is queried while an atomic change that alters no answer repeats: an update of a code in both tables, `TRUNCATE` and `INSERT`, `DROP` and `CREATE`, a swap of both tables, or a replacement of the SQLite file. |
| A delayed change | A member restarts behind a proxy on 127.0.0.2, which delivers the first attempt of a change after a later one was acknowledged. The change is then repeated with an outdated `If-Match`. |
| A cache probe | Before a quarter of the writes to SQLite, the file is replaced. |
| A role change | Five voters remain. Only the first two peers lose their disks and only the last one leaves, even while it is a voter. |
| A kill during a publish | `SIGKILL` after up to 600 ms |
| A full disk at an owner, a mirror or a voter | `prlimit --fsize` with 0 to 20 kB |
| An empty or stale owner or mirror | Its snapshots, copies and publish log are deleted, or restored from before the last publishes. |
| A lagging relay, coordinator or mirror | It is paused during the publishes, and asked as soon as it resumes. |

`init --large-results` makes 7% of the queries match 254 to 4,200 rows at one peer, since more than 256 take several requests.
`RecordedRunTest` records six live peers for 20 s, and five with snapshots for 12 s, from their start. On fewer than 16 cores it only counts the events without a cause.
