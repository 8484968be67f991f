# Runs of release 0.2.0 and its fixes

These figures are those of the engine that sent a subquery to each member. Those that name no commit are of `170d5c1c`.

## Main job

**The targets at 400 queries a second are not met:** a p99 of 250 ms with live members, and of 100 ms with snapshots. The limit is the CPU time of planning new queries, and of waking every
live member to confirm that its data is unchanged.

The runs on one machine have 800 peers on 32 virtual threads, with SQLite files of about 1 MB, and need up to 80 GB of memory. Each follows a warm-up of two minutes at its rate, on a seed that nothing
was tuned on. Snapshots have two mirrors. No checked row was wrong.

### The generated network

Its mappings convert names and identifiers, and lose columns in many combinations. Every answer is checked.

| Members | Processor | Queries a second | p50, ms | p99, ms | Partial during an outage | Failures | CPU a query, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Live | Xeon | 15 | 183 | 1,032 | 16% | 0.4% | 1,042 |
| Live; the next 90 s on that cluster | Xeon | 35 | 245 | The timeout | 18% | 1.8% | 706 |
| Snapshots, 1% down; three runs | EPYC | 30 | 106, 106, 101 | 1,006, 946, 840 | 0 | 0.6, 0.3, 0.1% | 413, 386, 369 |

```sh
export SIZE=1MB
bench/run 800 99 --rate 15 --warm-up 120 --duration 180
PUBLISH=snapshot MIRRORS=2 bench/run 800 98 --rate 30 --warm-up 120 --duration 100 --down-share 0.01
```

With `--timeout-ms 5000`, which is a query's default, none of 2,942 queries to live members failed at 20 a second. The p50 was 165 ms, and the p99 1,158 ms.
Saving a mapping took 0.7 to 1.2 s in the first run, and 5.8 s just after its start.

### An independent workload

Its generator, load and checker were written from the specification alone, and are not in this repository. It has natural keys,
code tables and lossy chains, but no value function other than `CASE`. All 800 members ask, Zipf-distributed, with an edit every 30 s and an outage of 10 s every 90 s.
The live run has a commit every second; the snapshots do not change. The checker tests every response's status, version and deadline, and the rows
and coverage of 4,000 or more.

One run each on the Xeon, at **400 queries a second**:

| Members | Duration | p50, ms | p99, ms | Partial during an outage | Failures | CPU a query, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Live | 10 min | 85 | 566 | 14% | 0.03% | 55 |
| Snapshots | 3 min | 25 | 521 | 0 | 0.02% | 45 |

The p99 of a window of 30 s was 240 to 1,186 ms with live members, and 147 to 770 ms with snapshots.

### A cold start

The tables leave out the start. When all 800 processes of release 0.2.0 started together under load, over 5% of the queries failed for 50 to 90 s, and
nearly all were refused in the first 30 s.

These runs of the independent workload alternate between two commits, on 32 virtual EPYC threads. Each has 800 members with 30% of the usual background rows, and
400 queries a second for 120 s from a cold start. Latency, refusals and CPU time are those of the second minute. No checked row was wrong.

| Members | Commit | p50, ms | p99, ms | Refused, % | CPU a query, ms | Of about 47,700 responses, over 250 ms late | Missing after 4 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Live | `170d5c1c` (0.2.0) | 446, 90, 65 | The timeout, 676, 387 | 10, 0.01, 0.01 | 65, 56, 48 | 47, 57, 19 | 3, 1, 0 |
| Live | `ca8d72af` | 612, 99, 75 | The timeout, 1,080, 475 | 59, 0.4, 0.01 | 58, 62, 56 | 9, 5, 5 | 0, 0, 0 |
| Snapshots | `170d5c1c` | 32, 22, 25 | 699, 304, 402 | 0.2, 0.01, 0 | 47, 38, 42 | 27, 15, 92 | 2, 0, 6 |
| Snapshots | `8dbb5341` | 35, 27, 26 | 685, 351, 407 | 0.01 each | 53, 48, 47 | 0, 0, 0 | 0, 0, 0 |

The workload's checker passes the last three runs, and fails the others for their late responses. With snapshots, both commits refused most queries for the first 40 s.

The fixes since 0.2.0 cost 6 to 8 ms of CPU time a query in the two later pairs of live runs, so a machine saturates at a lower rate. In the first pair the host was busy: the virtual threads waited 457 and 851 s for it,
and 65% and 3% of the answers were complete. In three pairs on a slower host, `71a6e048` refused 7 to 19% and 0.2.0 refused 0.1 to 14%.

One run of `8a075fa6` had all background rows and lasted 16 minutes, on a slower machine that it kept saturated, at 69 ms of CPU a query. After the first minute, 14.7% of the queries were refused
and 4.9% listed a running member as unreached. No checked row was wrong, and no change was lost. The checker fails it for 17 late responses of 387,663, of which 16 were sent in the first 6 s.
A packet capture shows that 13 of them left the peer within the checker's limit, and lost the rest in the load generator. The other four took 2.26 to 2.47 s: one peer's first query, and three that were asked at a coordinator.
[The journal](bugs/late-responses-at-800-peers.md) has all runs.

### Overload

One run of `35b7f5bd` sent 400 queries a second to 800 live members of the generated network, for 120 s from a cold start, on 32 virtual threads.

```sh
SIZE=1MB bench/run 800 97 --rate 400 --warm-up 0 --duration 120 --seed 97 --samples samples.jsonl
```

Of 47,929 queries, 95.9% were refused and 2.1% were complete. None was wrong or without a response. Counted from the scheduled start, 147 took over the timeout of 2 s,
and one over 2.25 s: a refusal in the first 5 s, after 2,268 ms. Those times include the client's own lag, which reached 242 ms.

### Several machines

800 snapshot members on 40 machines of four cores, one run each. The [journal](snapshots-on-machines.md) has the method, and the comparison with postgres_fdw and one central table.

| Profile | Condition | Queries a second | p50, ms | p99, ms | Failures |
| --- | --- | --- | --- | --- | --- |
| `simple` | 1% down | 400 | 48 | 292 | 0 of 35,440 |
| `simple` | Four cities, 20 to 60 ms apart | 400 | 170 | 597 | 1 of 23,884 |
| `hard` | 40 coordinators | 100 | 237 | The timeout | 6.3% |

[weak-members.md](weak-members.md) has the runs with weak members, slow links and database servers.

## Planning

On the generated network, about two thirds of the queries had an SQL text that their peer had never sent. On one machine the coordinators took 290 to 340 ms of CPU time a query, most
of it for planning. The widest new queries, mostly date ranges, need more than their share of a timeout of 2 s, and are then `partial` with `rewriting_limit`.
A larger `timeout_ms` lets them finish, and so does a retry once the coordinator has finished the plan in the background. A plan is cached, and [repaired](../docs/architecture.md#the-planner) after an edit.
The journal has the [roofline](planner-speed.md#roofline), and [bounds](planner-bounds.md) for the designs that are left.
