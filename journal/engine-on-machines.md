# The query engine on 200 small machines

## Question

Does the main job (400 queries a second with checked answers, edits and publishes) hold when each member has one small machine, members have gigabytes, and sites are 20 to 60 ms apart?
[Earlier](snapshots-on-machines.md#200-one-core-machines), 200 such machines held only 200 queries a second, on the `simple` network and at one site.

One machine of 32 threads cannot answer it. Its two coordinators have 16 cores and 18 GB each, where a small machine has 2 cores and 4 GB; its disk holds no 200 databases of a gigabyte;
it has no delay between sites; and it cannot lose power. 200 members is the size of the earlier run, and the smallest at which the default roles are those of a large network.

## Answer

**With snapshots the rate holds after about ten minutes of load, but the latency and CPU targets are missed:** 99.4 to 99.8% of the answers were complete, with a p50 of 122 to 136 ms,
a p99 of 900 to 1,121 ms and 112 to 119 ms of CPU time a query. During a power loss 99.8% were complete, and during the loss of a site 99.0%. **Live members did not hold even 100 queries a second** in a short run. No checked answer was wrong.

## What ran

Commit `90df3d70`, `hard` with seed 171, 200 members, and `bench --gzip` from a further machine at site A. Each figure is one run.

| | |
| --- | --- |
| Machines | Virtual EPYC, one core and 4 GiB each. Traffic passes through tunnels on their own cores, with an MTU of 60,000. Speeds vary: generating 1 GB took 34 to 104 s. |
| Roles | The defaults: 5 voters, 14 relays and 20 coordinators. A coordinator had 2 cores and `-XX:MaxRAM=4g`, so a heap of 2.4 GB, **but 8 GiB for its page cache.** No start-up caches. |
| Sites | Three, named in `peer.yaml`. Round trips of 20 ms (A to B), 40 ms (A to C) and 60 ms (B to C), without jitter or loss. |
| Data | 100 members of 1.0 to 1.25 GB, and 100 of about 0.1 GB, among them all coordinators. That is 119 GB of SQLite and 203 GB of snapshots, with two mirrors each and 8 GiB of disk for a member's state. |
| Changes | An edit every 30 s. From the sixth minute of load, a publish every 18 s, of an unchanged database, since `bench` cannot commit on other machines. |

No member had 2 GB: its copies would have fit neither the disks nor the time. In the end, three large snapshots still had only one copy.

## The start

| Minutes after generation began | State |
| --- | --- |
| 2 | All peers run, and publish. |
| 4 | The 100 small members are ready. One large member that was watched has built its snapshot of 2.1 GB, in about 110 s. |
| 7 to 20 | The large members become ready as their mirrors finish; half of them by minute 12. |
| 18 | The load begins. |

**The copies crossed between sites at about one chunk of 64 KiB a round trip.** One ran at 1.4 MB/s, while the mirror's thread for it took 1% of a core. The probable cause is that `TransferWindow` counts
the owner's time to produce a chunk as queueing, and so stays at one chunk. That was read from the code, not traced. At that speed, 40 GB take hours.

## Load

The rows are consecutive runs on one network, with pauses of up to 90 s. The last two came after the faults. A failure counts as the timeout of 2 s.

| Minutes of load | Rate | Complete | p50, ms | p99, ms | CPU a query, ms: all, coordinators |
| --- | --- | --- | --- | --- | --- |
| 0 to 1.5 | 400 | 1%, rising to 35% | The timeout | The timeout | |
| 1.5 to 2 | 400 | 47% | The timeout | The timeout | 216, 79 |
| 2 to 4 | 400 | 64%, rising to 93% | 1,270, falling to 479 | The timeout | |
| 4 to 5 | 400 | 96.8% | 268 | The timeout | 169, 51 |
| 5.5 to 7 | 400 | 84.7% | 397 | The timeout | 186, 55 |
| 7 to 8 | 200 | 99.93% | 112 | 504 | 188, 47 |
| 8 to 10 | 400 | 99.44% | 136 | 1,121 | 119, 42 |
| 10 to 12, with the power loss | 400 | 99.82% | 122 | 900 | 112, 41 |
| 15, for 30 s | 600 | 92.0% | 390 | The timeout | 94, 42 |
| 16, for 30 s | 800 | 77.8% | 854 | 2,422 | 84, 38 |

**Roofline, estimated.** The client is 21 ms from the average asker. Most queries then need a coordinator, the voters and a fetch from the farthest site, at 40 to 60 ms. So a median near 100 ms is distance, and a p99 of 100 ms is out of reach here.
The rest of the tail is not. Once warm, 16 sampled coordinators' machines were 30 to 84% busy and the others 27% on average, but a few were always at 100%, and each query waits for its slowest member.

## Faults, at 400 queries a second

| Period | Queries | p50, ms | p99, ms | Partial within the outage | Other partial | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| The 40 s before | 16,178 | 124 | 670 | 0 | 15 | 0 |
| The minute from a power loss of the registry's leader, a coordinator, a relay and three other members | 23,727 | 129 | 930 | 0 | 40 | 17 |
| The minute in which site B is cut off: 67 members, two voters and seven coordinators | 23,811 | 315 | 1,455 | 114 | 49 | 83 |
| The 5 s after its return | 2,029 | 306 | The timeout | 6 | 5 | 89 |
| The next 48 s | 19,483 | 124 | 1,053 | 3 | 44 | 25 |

The six machines lost their unsynced writes within 7 s, and their peers were started 30 s later. They were ready after 11 to 44 s, without a command. One edit took 19 s meanwhile, against 2 to 7 s otherwise.
An edit at a member of site B waited for its return, and held up the later ones, so no edit was tried at the other sites during the cut. No query was asked at a member that was declared down.

## Live members

All peers were then restarted at once with `--publish live`, on the same databases and without commits. **Neither run is a steady state,** and there was no time to profile them.

| Minutes of load | Rate | Members that still had a snapshot | Complete | Partial | Refused | CPU a query, ms: all, ordinary members |
| --- | --- | --- | --- | --- | --- | --- |
| 2 to 3 | 400 | About 90 | 0.3% | 39% | 61% | 211, 105 |
| 3.5 to 4 | 100 | At most 6 | 23%, and 31% in the last 10 s | 76% | 1.2% | 773, 549 |

In the second run, 91% of the served queries needed an assembled subquery, against under 1% with snapshots, and most partial answers were timeouts of running members.

**The switch itself was slow.** The members took about two minutes to become ready, while the registry recorded their addresses and the loss of all mirrors. The load began with up to 28 not ready. A watched member's publish timed out at the leader,
and 89 members were still snapshots after six minutes. A publish on command switched most of them within 45 s.

## Bottlenecks with snapshots

None of these was changed for this run.

1. **Filters are large, and pass through the relays.** Each coordinator fetched 3.45 GB in 1,030 files, which is 3% of the sources and 69 GB in all. `SummaryStore` sends those requests by way of a relay,
   so the one-core relays were saturated for the first five minutes, and their own rows timed out. A coordinator's resident set reached 5.6 GB with the mapped files, so **this run does not show that it works in 4 GB.**
   One coordinator, which also held large copies, filled its disk with filters and went on answering. For all that, 71% of the planned subqueries remained candidates; 86% of those came from the cache, which left 23 fetches a query.
2. **Twenty coordinators each warm up alone.** All were saturated for the first two minutes, while C2 took about half a core of each. In the third minute, planning was 57% of one coordinator's samples.
3. **Planning came back in minutes 5 to 7.** It took 4,078 s in that run, against 478 s in the next at the same rate. An edit is the likely cause; it was not traced.
4. **Background work competes with subqueries on one core.** Large members built requested filters in the first minute and again from the sixth on, with 30 to 80% of their core. One such member and its mirror caused 2,600 of the 4,700
   partial answers of that run. Building a mirror's copy took 67% of a core, with the same effect. A publish of an unchanged database took up to 38 s.
5. **The limit is the coordinators.** At 600 and 800 queries a second, most failures were their refusals. The busiest got 3.6 times the work of the least busy.

To try next: fetch a snapshot's filters straight from a replica; bound the filters' bytes at a coordinator; leave the owner's time out of the transfer window; and let builds yield to subqueries.
