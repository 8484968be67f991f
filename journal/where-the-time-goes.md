# Where the time goes at full size

## Question

Where does the time of the main job go with 800 members of 2 GB, one to a small machine, at three sites? Which phase is furthest from its limit, and at what load or fault does the network break?

Every run of 800 peers had members of 1 or 2 MB, which coordinators copy whole. [The largest run with large members](engine-on-machines.md) had 200 machines, members of 0.1 or 1 GB, and no changed row.
One machine cannot answer it: the sources and their three replicas take about 10 TB, and the filters, the page cache and the registry's load all grow with the number of members.

## Answer

**The main job does not hold.** After 18 minutes at 400 queries a second, 53% of the answers were complete, and that share had almost stopped rising. At 100 a second it was 97%. None of the 567,646 checked responses was wrong.

**The machines compute; the disk and the network are not the limit.** Most of that work is one statement: a word search with a prefix, such as `Busekmann Car*`, costs a member 100 ms where its two whole words cost 0.05 ms.
Next come the 144 fetches of a query, and the coordinator's 47 ms of routing. [The ranked list](#what-to-speed-up) has the evidence.

## What ran

**499 members instead of 800,** because no more than 500 machines were available, and two members do not fit one machine's disk. Each figure is one run.

| | |
| --- | --- |
| Build | 6a31a825 with release number 2, and with the debug log of `PhaseTimer` at the coordinators. `bench/machines` has the scripts. |
| Network | `hard` with seed 4901. Each member had 2 GB of SQLite, a snapshot of 2.9 to 4.6 GB and two mirrors. |
| Machines | Virtual EPYC with one core, 4 GiB and 24 GB of free disk. The 49 coordinators had **two cores and 8 GiB,** which makes 548 cores. The 5 voters and 22 relays are the defaults too. No start-up caches. |
| Their speed | Generating 2 GB took 69 to 217 s, with a median of 117. Three machines of a rehearsal wrote at least 2.4 GB/s, and read a random page in 0.1 ms. |
| Sites | Three, with round trips of 20 ms (A to B), 40 ms (A to C) and 60 ms (B to C). The client was at A. Traffic passes through tunnels on the machines' own cores, with an MTU of 60,000. |
| Changes | An edit every 30 s, 5% of the peers down each hour, and a join and a leave in minutes 14 and 15. Each member committed one row a minute. |
| Publishes | Each member once an hour, and four of them every 5 minutes. They began only in minute 16, to see first where the warm-up ends. |
| Checks | Every answer was compared with the oracle, except those of the crawler and the frequent words. The commits change no answer, so a stale snapshot would have gone unnoticed. |

## The table

| | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| Start, until the last member is ready | 1,501 s | 290 s | 5 |
| Warm-up, until 99.9% are complete | Not within 18 minutes | None is needed | |
| Complete at 400 queries a second | 53% | 100% | |
| p50 at 400 a second | 1,410 ms | 42 ms | 34 |
| p99 at 400 a second | The timeout of 2 s | 82 ms | Over 24 |
| p50 and p99 at 100 a second | 273 ms, the timeout | 42 and 82 ms | 6.5, over 24 |
| CPU time a query at 400 a second | 710 ms | About 60 ms | 12 |

**The limits are counted, not measured.**

- **Latency** is round trips alone. The client reaches an asker at A, B or C in 2, 20 or 40 ms, and those sites got 36, 36 and 29% of the queries. A coordinator of the same site adds 2 ms, and a majority of the voters 20, 20 or 40 ms.
  Each site has a replica of each member, so the fetches fit within that. The sums are 24, 42 and 82 ms. Fetching from the owners, as today, makes them 44, 82 and 102 ms, and 84, 142 and 162 ms for a join.
- **CPU time** allows each of an answer's 163 rows three page reads of 0.1 ms, without any cache, and the coordinator the 9 ms that it measurably takes to plan, merge and serialize. That is 23 of the 548 cores.
- **The start** is the 148 s until the last process began, and one build of a snapshot at today's median of 142 s. Nobody has to wait for a copy. With the copies, today's 288,000 s of CPU time would take 526 s if they were spread evenly.
  The disk alone would write a machine's three replicas in 5 s.

### The phases of the start

Seconds after the first process began. The load began at 1,506. Samples are 10 s apart, and 30 s for readiness, plans and fetched filters.

| Phase | 50% | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- |
| The process begins | 49 | 78 | 148 | Slower machines, which were still generating. The last two were voters, and a new registry waits for all five. |
| Plans are prepared (coordinators) | 151 | 181 | 241 | Their later start |
| The registry has confirmed the address | 299 | 303 | 305 | All waited for the leader, whose machine was saturated for 2 minutes. Its peer got 23% of the core; the rest went to the tunnel or was stolen. |
| The own snapshot is built | 441 | 491 | 851 | Slower machines (137 s to generate), and others' copies, which share the core once they arrive |
| Ready: the first publish is saved | 961 | 1,141 | 1,501 | **Waiting for the mirrors,** and more work: 54% of the last tenth built three or four copies, against 33% of all |
| The copies for others are built | 971 | 1,291 | After 1,501 | More work: machines held 0 to 5 copies. Ten copies were still missing when the load began. |
| Requested filters are built | 1,651 | 1,811 | 2,361 | The last include restarted members, which build them again. A member needed 27 s of CPU time, beside its subqueries. |
| 90% of a coordinator's filters are fetched | 1,891 | 2,011 | 2,041 | Not traced. A coordinator fetched 2.9 to 10 GB, with a median of 6.2. |

### What the machines did

Shares of all cores, from the kernel's counters. Each phase of the start runs from the previous 90% to its own. *Computing* is the peer's process, with its TLS and compression. *Sending* is all other work, mostly the tunnel.

| Period | Machines | Computing | Sending | Disk | Stolen | Waiting | For what |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 78 to 303 s | All | 11% | 4% | 0% | 2% | 83% | The last voter, then the leader |
| 303 to 491 s | All | 85% | 5% | 0.4% | 2% | 8% | |
| 491 to 1,141 s | All | 48% | 6% | 0% | 3% | 43% | Their mirrors, or the owners of their copies |
| Minutes 0.5 to 2.5 at 400 a second | Coordinators | 73% | 17% | 0% | 9% | 0% | |
| | Ordinary members | 65% | 6% | 0% | 3% | 26% | Requests |
| Minutes 16 to 18 | Coordinators | 51% | 19% | 0.4% | 9% | 21% | The slowest member |
| | Ordinary members | 52% | 7% | 0% | 4% | 38% | Requests |
| | Voters | 52% | 20% | 0% | 9% | 19% | Requests |
| At 100 a second | Coordinators | 17% | 9% | 0.4% | 4% | 70% | Queries |
| | Ordinary members | 18% | 4% | 0% | 3% | 75% | Requests |

### The phases of a query

Mean milliseconds of the answers between the 45th and 55th percentile, and of the slowest 1%. The query thread's CPU time is in parentheses. **Refusals have no phases:** they were 89% of the cold queries, and 12% in minutes 16 to 18.
At 400 a second the slowest 1% are partial answers, which the deadline ended.

| Phase | 400/s, minutes 0 to 2: median | 400/s, minutes 16 to 18: median | Slowest 1% | 100/s: median | Slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Forwarding: to the asker and the coordinator, and back | 241 | 93 | 339 | 38 | 83 |
| Admission | 51 | 20 | 60 | 0.5 | 0.4 |
| Plan | 191 (21) | 18 (5) | 46 (7) | 4 (3) | 36 (23) |
| Routing: filters, cached records, requests | 453 (53) | 199 (47) | 484 (63) | 60 (41) | 266 (142) |
| **Fetch: waiting for members** | **614** | **756** | **778** | **164** | **1,075** |
| Merge and serialization | 39 (6) | 15 (4) | 37 (6) | 6 (4) | 63 (37) |
| Version, beyond the execution | 22 | 3 | 10 | 0.5 | 1 |
| **Total** | **1,610** | **1,104** | **1,753** | **273** | **1,524** |

**The slow queries waited for one member with more work.** `nuwald` was unreached in at least 64% of the partial answers of minutes 16 to 18, and the only one in 38%. Its machine was among the faster ones, and got 1.5 times the median's requests.
But each prefix search cost it 100 ms. It and both of its mirrors were 98 to 100% busy, while the median member was 63% busy. So hedging only repeated the work, and queries of every kind queued behind it.
At 100 a second, the member that was most often last had begun a publish three minutes before.

### Load

The rows are consecutive. From the second table on there were no edits, and the publishes went on, which took about 20 cores.

| Minute at 400 a second | 1 | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Complete | 1% | 3% | 13% | 22% | 31% | 45% | 39% | 52% | 52% | 55% |
| Refused | 92% | 86% | 64% | 50% | 32% | 19% | 18% | 15% | 14% | 11% |

The join took 12 s until its mapping was saved, and the leave 2 s. Neither they nor the first publishes show in these shares.

| Traffic | Rate | Seconds | Complete | p50, ms | Busy cores of the peers |
| --- | --- | --- | --- | --- | --- |
| The mix, minutes 16 to 18 | 400 | 178 | 53% | 1,410 | 284 |
| `by_person` alone | 400 | 60 | 96% | 218 | 93 |
| **`word_search` alone, at its share of the mix** | 40 | 40 | 46% | The timeout | **239** |
| The mix | 100 | 90 | 97% | 273 | 101 |
| The mix | 200 | 70 | 84% | About 600 | 191 |
| `name_prefix` alone, at its share | 32 | 40 | 91% | About 215 | 44 |

The run of `by_person` had a stall of 7 s outside the coordinators, which delayed 1,131 answers of 217 askers past the timeout. That points to the client's machine, and was not traced. After it, 98.8% were complete, with a p50 of 150 ms.

### Pushed further

These followed in this order. The crawler searched for surnames of the generated catalogs, each once. The frequent words were seven given names, in searches with `LIMIT 50`.

| Traffic or fault | Rate | Seconds | Complete | p50, ms | Busy cores of the peers |
| --- | --- | --- | --- | --- | --- |
| A crawler | 40 | 25 | 94% | 388 | 127 |
| A crawler | 400 | 40 | 19% | The timeout | 245 |
| **Frequent words** | **2** | 25 | **0 of 51** | The timeout | **447** |
| The mix with edits, while 24 to 40 members a minute refresh | 100 | 450 | 92 to 97% | 364 to 570 | 242 |
| The next half minute, before any fault | 100 | 30 | 66% | 875 | 229 |
| Site B is cut off: 166 members, two voters and 16 coordinators | 100 | 60 | 47%, and 26% more partial within the outage | About 1,250 | 222 |
| The 90 s after its return | 100 | 90 | 54, 63 and 80% | 1,149 to 680 | |
| After a power loss of all machines, once all were ready | 100 | 120 | 11% | The timeout | 335 |

- **Two searches a second for a frequent word took four fifths of the network.** The members then built row arrays for about 21,000 s of CPU time, which is part of the next row's 242 cores.
- The refreshes were the default ones. Members that start together all refresh 48 to 60 minutes later.
- The drop before the site's loss was not traced, so the cost of that loss is not known by itself. 2% of its queries were refused, and an edit took 4.8 s. 17 queries that began within a second of the return got no response in 4 s.
- **The power loss lost nothing that was checked.** Only `registry/` could lose its unsynced writes. Each mapping and each snapshot's data version was there again, and no peer needed more than its start command.
- **But no member was ready for 3 minutes after the restart, and the last after 4.** As at the first start, all waited for the leader's confirmation of their address. Its peer got a seventh to a third of the core, and the rest went to the tunnel or was stolen, so other machines may do better.
  The members retry at least every 2 s, and the graph's version rose from 107 to 316 without a change of a layout or mapping. Neither was traced. The coordinators then fetched 58 GB of summaries in two minutes.
- No peer crashed. 47 of the 49 coordinators ran out of disk for filters, and some mirrors had none for a refreshed copy: 44 snapshots lacked one before the power loss.

Not run: 800 members, live members, coordinators of one core or 4 GB, and over 400 queries a second, since the network fails below that.

## What to speed up

The first three cost the main job most. No gain was measured, since nothing was changed.

1. **Word searches with a prefix, at the members.** `DB.execute`, the first step of an SQLite statement, was 86% of ten members' CPU samples, and 40% of five coordinators', which are members too. A quarter of the word searches have a prefix.
   FTS5 merges all postings of a prefix before it intersects, so the cost does not depend on the other word. Probing for the whole words and testing the prefix on their rows would avoid that. A word that is frequent by itself needs a bound on its work too.
   The statements below ran by hand on the snapshot of `nuwald`. The last is the form of `WORD_PART`; the profile cannot tell how often that ran. A third of the members' samples were on the event loop, where such a statement also blocks all other requests.

   | Statement | Rows | CPU, ms |
   | --- | --- | --- |
   | `busekmann AND caroline` | 2 | 0.05 |
   | `busekmann AND car*` | 2 | 103 |
   | An absent word `AND car*` | 0 | 90 |
   | A part of a word, by a scan of the vocabulary | 2 | 204 |

2. **The fan-out, and the filters that fail to cut it.** Of a query's 533 planned subqueries, 77% remained candidates, against 83% in the first minutes. The cache answered 269, and 144 were fetched, so nearly every query waits for the slowest of 499 members.
   The 6 GB of filters at each coordinator thus bought little. From the code, there are two causes. Most queried names also occur as recipients at most members, and only a join filter tells them apart. That is requested after one miss for each MiB of the snapshot,
   so after about 3,500 at one coordinator, which sent a member about 2 fetches a second for all filters together. The filters also do not fit: coordinators logged that they could not store one, were resident at 7.2 of 8.6 GB, and had 85 major page faults a query.
   Build the filters of senders once, with the snapshot, or route by an index from value to members.
3. **Routing at the coordinator: 41 to 47 ms of CPU time a query,** ten times its plan. It is paid for each candidate, so it falls with the fan-out. `MemberReads.screenSubqueries` was 31% of the coordinators' samples, of which the planner's last step
   (`LazySubquery.planRecords`) had 14 points and listing the fetches 6. Testing the Bloom filters was about 3%. The thread spent the rest of this phase off the core, in the run queue or in page faults.
4. **A refresh, and what it discards.** A change of one row took the publisher 44 s of CPU time, and its machine read 5 GB. The publish took 80 s at the median of 93, and 114 s at 400 queries a second. The member then spent 28 s on the same filters again, as much as the first time.
   Keep the filters of unchanged tables, and extend the others by the difference.
5. **The cold start of the coordinators.** All 49 were saturated for the first minutes. Searches for plans were 36% of their samples, and C2 took another 16% of their cores. Each also tried to copy the tables of members of 2 GB:
   in two minutes they received 13 GB beside the filters, and counted 1.5 billion scanned rows, for 119 lookups in copies. The manifest's size rules those scans out beforehand.
6. **The start.** A member is ready only after its mirrors have built their copies, which is 520 s after its own snapshot at the median. Copies took 162,000 s of CPU time, and the snapshots themselves 72,000. The transfers were only 350 MB a copy.
   Save the first publish without waiting, and spread the copies evenly. Find out why the leader needs minutes to confirm 499 unchanged addresses.

Not worth work now: the version's confirmation, merging, serialization, the relays and the disks.

## One member of 8 GB

The disk allowed 8 GB, not 40. The member ran alone, on one core of a busy machine, with a heap of 512 MB and an unlimited page cache. It got 5 queries of the mix a second, which were not checked. Its snapshot has 14.5 GB.

| Period | Seconds | CPU, s | Bytes read, GB | Failed queries | p50, ms |
| --- | --- | --- | --- | --- | --- |
| First publish | 542 | 526 | 62 | | |
| First queries | 240 | 156 | 2.5 | 59 of 1,200 | 21 |
| Warm | 120 | 27 | 0.6 | 9 of 615 | 11 |
| A refresh of one row, twice | 158, 190 | 154, 189 | 24, 26 | 3 of 804, 28 of 971 | 12, 12 |
| The minute after each | 60, 60 | 60, 59 | 1.5, 1.2 | 2 of 298, 17 of 300 | 13, 13 |
| A publish without a commit | 13 | 13 | 15 | 1 of 62 | 16 |

A refresh wrote at most 0.1 GB, and the core was still saturated a minute later. By extrapolation, one changed row costs a member of 40 GB about 14 minutes of its core, before its filters. The machine's load average was 56 to 139, so the failures do not compare.

## Wrong guesses

- A reading of the code had expected the loss of filters at each publish to be the limit. It is real, but the rate failed before the first publish.
- The profiles of small members had pointed at planning. Once warm, it is 5 ms of a query's 710.
- In the rehearsal, mirrors refused their copies because `mirrors/` was a link to a larger disk: they seem to count the free space of the state directory. The scripts now link only `registry/`.
