# Admission control

## Problem

The bottleneck can be on any peer or relay, so a coordinator cannot read the load from its own CPU. Without a limit,
queues grow until every query times out. With a tight limit, the burst that builds up while a silent peer is detected is
refused although the network is below capacity.

## Method

The real coordinator ran against a simulated network: one FIFO server of fixed capacity, plus 40 ms, that skips expired
requests. The load was open loop with Poisson arrivals and a timeout of 5 s. A modest asker sent a tenth of the capacity
throughout, and a greedy one the rest. The first phase included a stall of 450 ms. Goodput is complete answers as a share
of the capacity, counted by the phase in which a query arrived.

| Capacity 200 queries/s | No admission | With admission |
| --- | --- | --- |
| 0.8 times, with the stall | no failure, p99 404 ms | no refusal, p99 391 ms |
| 5 times, first 10 s | goodput 56% | goodput 104%; p99 of a refusal 713 ms |
| 5 times, next 10 s | goodput 0% | goodput 100%, p99 530 ms; p99 of a refusal under 1 ms |
| The modest asker in those 10 s | 0 of 208 answered | 208 of 208 |
| Back at 0.8 times, seconds 3 to 7 | p50 3,787 ms | p50 56 ms |

With a capacity of 10 queries a second, goodput in the second 10 s of overload was 93%, and 13 answers were partial in the
first 10 s while the limit fell.

## Design

- **A concurrency limit, not a rate.** It needs no knowledge of the capacity. A fixed limit of 64 would queue 6.4 s of
  work on the slow network, so the limit adapts between 8 and 256.
- **A stalled peer is not congestion.** It makes every query slow, and a purely latency-based limit would then refuse
  most queries of an idle network. A query in which at most a tenth of the peers timed out raises the limit instead.
- **Two queue lengths.** The queue holds 512 for a burst, and a quarter of the limit (half, in the simulation) once it has
  not emptied for a second. The price is that refusals in the first second of an overload are late.
- **A floor of 8**, because one member with a low load limit must not throttle everybody's queries.

## What went wrong

On real processes, 30 cold JVMs on 4 cores of a saturated machine got 200 queries a second, several times their capacity,
and only 1.4% of the answers in seconds 25 to 40 were complete. Most queries ended in 503 or without a response, not in
429: the processes were starved of CPU, which admission at a coordinator cannot repair. The run also showed that the limit
fell too slowly. A timeout signal takes a whole timeout, so six steps of 0.7 need half a minute. Timeouts of many peers now
cut the limit to a quarter. That changed nothing in the simulation, and the run on real processes was not repeated. At 50
queries a second the same cluster answered every query again within 10 s.

## The asker's window

On real processes, the first `AskerLimit` held a peer back for 200 ms after a refusal and then let everything through
again. A cold peer had seen no refusal, so it forwarded all. It is now a congestion window in front of the same
`Admission` queue that coordinators use. With it came three smaller changes, which were not measured alone: a refusal has
no stack trace, a coordinator refuses before it confirms the version, and a short queue stays short while refusals go on.

All figures are single runs of `OverloadBenchmark`: 30 peers on 4 cores of a shared machine, with a timeout of 2 s.

| Cold, at 1,500/s | 503 or no response a second, in each 5 s | Median 429 in each 5 s |
| --- | --- | --- |
| Before | 1,372; 578; 77 | 1,820; 1,356; 160 ms |
| The window, initially 32 | 462; 2; 0 | 211; 20; 17 ms |
| The window and the coordinators' limit initially 8 | 342; 43; 0 | 111; 24; 16 ms |
| Initially 32, compiler threads at a lower priority | 509; 37 | 84; 9 ms |

A later build with the window did worse from cold: 296 a second over the first 10 s, and none in the next 20 s. The
initial value stayed 32, because 8 gained little and would refuse an ordinary burst while one member is slow.

Warm, at 3,000 a second, the median 429 fell from 124 and 137 ms to 8 and 6 ms. Goodput did not change: 759 and 649 a
second before, 716 and 665 after.

Three rules keep the window from refusing queries below capacity. They are reasoned and have unit tests, but no measurement.

- Without refusals it grows whether it is used or not, and a coordinator's limit grows to two seconds of its throughput.
  A stall of 500 ms then fits in both.
- One failure changes nothing. A paused peer fails many queries at once, so only a failure of a query that began at least
  100 ms after the first counts as congestion.
- Without congestion, queries beyond the window wait, until the queue has not emptied for a second.

### One connection for each poll

A peer that was sent 4,000 queries a second left 240 to 1,010 a second without a response, while it refused others in 1 ms.
Netty's epoll transport goes on accepting only if the last read filled its buffer, which an accept never does. So a busy
event loop took one connection for each poll. Raising `maxMessagesPerRead` alone did not cure that; `respectMaybeMoreData`
must be off too. Afterwards, at 5,000 a second, every query got a response.

### What did not help

- **Capping the window at two seconds of the asker's throughput.** A burst begins with wide windows, so this should have
  spared the coordinators the first flood. On 2 cores at 4,000 a second, the first 10 s had 343 failures a second other
  than 429, against 155 and 314 without the cap, on a cluster that had been warmed for longer. It was removed.

## Where the CPU goes in a burst

These are single runs of 200 peers on 4 cores, with 2 coordinators and a timeout of 5 s. Other clusters ran on other
cores of the machine. The table gives cores, from each thread's `schedstat`, before the changes below.

| Load | Complete | Ordinary: event loops | Ordinary: JIT | Coordinators: event loops | Coordinators: queries | All |
| --- | --- | --- | --- | --- | --- | --- |
| 400/s | 409/s | 1.56 | 0.21 | 0.16 | 0.59 | 3.95 |
| 2,000/s, first 10 s of the first burst | 99/s | 1.99 | 0.86 | 0.12 | 0.18 | 3.93 |
| 2,000/s, after a minute of bursts | 301/s | 2.18 | 0.28 | 0.14 | 0.42 | 3.93 |
| 2,000/s, another cluster after three minutes of bursts | 429/s | 2.11 | 0.07 | 0.16 | 0.57 | 3.93 |

No core is idle, so the limits are not too low. A refusal costs a peer roughly 0.35 ms. Most peers are seldom asked, so
their HTTP code becomes hot only in a burst, and 200 compilers start at once. The kernel shares the cores by thread, which
leaves a coordinator's event loop about 0.05 of one. The guess that repeated planning dominates was wrong here: planning
was 18% of a coordinator's samples. With 2 coordinators, though, a plan can be repeated only once.

### Changes

- A congested asker with a full window sends a constant 429 before it parses the body, without a queue or a log line.
- An asker cuts a standing queue short even without congestion. Before, such queries got their 429 after 1.6 s.
- A saturated coordinator queues a query instead of declining it, and an asker that was refused in the last 3 s tries only
  one coordinator.

They were not measured alone. Together, in the first burst of 2,000/s after the same warm-up:

| | Complete a second, in each 10 s | 503 a second | The next 10 s, at 200/s |
| --- | --- | --- | --- |
| Before | under 1; 186; 357; 4 | 820; 353; 360; 586 | Under 1% complete |
| After | 21; 332; 385; 512 | 689; 2; 0; 0 | 98% complete |

Much of that difference may be chance, because the first run hit the following defect, which both builds had.

### Askers that could not reconnect

In that run, a third of the peers found no live coordinator for 30 s. They then loaded the graph themselves, and the
cluster did not recover. A second option overrode the transport's limit of 16 accepts for each poll with 1, so a loaded
coordinator accepted about 14 connections a second, and handshakes timed out in its accept queue.

To reproduce it, both coordinators were paused for 5 s at 700 queries a second, on 7 cores. In each 5 s from the pause,
594, 529, 245, 195 and 177 queries a second found no coordinator. With only the override removed, 258, 355, 0, 0 and 0 did.

### Options that were dropped

| Option | Result at 2,000/s |
| --- | --- |
| An event loop of its own for HTTP, with the next option | 6, 0 and 205 complete a second in the first burst: the coordinators still starved. |
| Congestion at half the timeout instead of a third | 424/s against 429/s on one warm cluster, with a higher latency |
| A batch interval of at least 400 or 700 ms | The ordinary peers' event loops still took 2 cores. |
| An asker's window of three times its use, at least 16 | Still 550 answers of 503 a second in the first 10 s |
| Ordinary peers' compiler threads at nice 19 | 185/s against 21/s in the first 10 s, but 11/s against 135/s in a second pair at 2,500/s |

## Five times capacity on shared cores

200 peers on 4 cores, single runs before the changes of the next section. At 2,500/s against a capacity of about 500/s, each
10 s had 27%, 66%, 66% and 79% of the capacity in complete answers. A build with the defect in reconnecting had 4%, 33%, 43% and 51%.
On 24 one-core machines, goodput was 68% in the first 5 s of overload, and at least 90% afterwards, up to 2.5 times capacity.

## Forty machines

The method is in [the benchmark manual](../docs/benchmark.md#overload). Capacity was about 1,200/s. Each row is one run and,
unless it says otherwise, adds to the rows above. Other work on the code entered the builds too.

| Change | Burst | Complete a second, in each 10 s | Without an HTTP response, a second |
| --- | --- | --- | --- |
| None; one client, short warm-up | 6,000/s | 279, 0, 0 | 645, 646, 388 |
| A limit for a saturated coordinator, an event loop for HTTP, 16 handshakes a poll; one client, short warm-up | 6,000/s | 741, 905, 1,071 | 258, 181, 119 |
| Threads start off the event loop; five clients | 7,000/s | 1,005, 1,246, 1,410 | 149, 46, 6 |
| An asker's window of at most 512; 64 handshakes a poll (dropped) | 7,000/s | 966, 1,191, 1,267 | 280, 301, 179 |
| 16 handshakes again | 6,000/s | 823, 1,077, 1,256 | 261, 361, 166 |
| CPU leases (dropped; commit `b309fc8`) | 7,000/s | 859, 1,041, 1,143 | 205, 148, 141 |
| Old connections are closed, 16 a poll | 6,000/s | 931, 1,092, 1,242 | 274, 212, 143 |
| They are closed without that bound. A machine was lost, so the answers were partial. | 6,000/s | 969, 1,205, 1,191 | 274, 234, 212 |
| **A coordinator that refuses its own clients late runs only 8 queries** | 6,000/s | 999, 1,129, 1,380 | 139, 0, 0 |

1. **One flooded asker made every answer partial.** Its TLS handshakes ran on the event loop that answers subqueries. Slow
   responses made its clients open more connections, whose handshakes slowed the responses.
2. **256 query threads on one core starved the event loop** long before latency reached a third of the timeout. Latency
   alone cannot tell that from a slow member. The delay until a new query's thread runs can, and Little's law then gives
   the limit in one step. Just above capacity, the p99 of a refusal fell from 1.1 to 4.8 s to 0.3 to 0.8 s.
3. **The single client collapsed by itself,** in the same way as the asker: in one run, refusals took 1 to 9 s while the busiest asker
   had idle time. Five clients share the load since.
4. **The last failures were at one peer,** the third busiest asker, which was a coordinator too. Only naming the peer in the
   benchmark's output showed that; the guess had been that the busiest asker's core was simply full. Its HTTP thread got 6% of the
   core, and 2,200 connections waited to be accepted. Leases that let two queries compute at once did not help, because
   the compilers and the tunnel took as much as the queries. Closing old connections turned waits of 10 s into resets after
   2 to 4 s. Giving up most of its coordination for seconds ended the failures.

## What is left

- The first 10 s of a burst are the worst, while clients open connections and the JVMs compile the refusal path.
- An asker learns of congestion only from a refusal or a timeout, and a coordinator queues for a second before it
  refuses. About one refusal in a hundred therefore takes one to two seconds.

## One controller

The sections above describe `AskerLimit`, `ConcurrencyLimit`, `QueryPipeline.classifyLoad`, the planning backlog and `SearchGate`.
Commit `1e4a88c` is the last that has them.

They read congestion from the outcome of queries, so one weak member lowered everyone's limit. The two windows also fed each other:
the history check found 429s up to 6 s after a fault had ended, while the limit climbed from 8 by a quarter for each answer.

`AdmissionController` keeps the one rule that the forty machines had shown to work, Little's law on the coordinator's own throughput,
and applies it always. What makes that safe is that a query gives up its permit while it waits for a plan, or has waited 100 ms for the
last tenth of its peers. The time that is counted is then that of the coordinator and of the bulk of the network. Searches and large
queries use the same fair queue with fixed limits. The asker only repeats a refusal for 250 ms.

A limit on computing threads alone was considered and not built: it cannot see saturated relays, or peers that share the cores.

All runs: 24 peers of the hard generator, timeout 2 s, on 32 cores that other work kept at a load average of 55 to 85. The
builds alternated, but the noise is as large as many differences. `OverloadBenchmark`, 1,500 lookups a second for 15 s:

| Build | Complete a second, in each 5 s | Median 429 in each 5 s, ms | 429 a second in the next 5 s, at 60/s |
| --- | --- | --- | --- |
| Before | 90, 85, 224 | 1,139; 12; 7 | 6.0 |
| Before | 63, 99, 157 | 1,490; 14; 8 | 4.8 |
| After | 183, 231, 201 | 32; 8; 6 | 0.8 |
| After | 122, 191, 267 | 1,381; 15; 10 | 2.0 |
| After | 71, 123, 272 | 1,647; 15; 9 | 2.2 |

The first 5 s are as bad as before. In 90 s of the history check's `faults` phase, refusals without a cause fell from 32 to 0, in
every run. Nothing else in these changes can remove a 429, so that gain is the controller's. It has not run on several machines.

### Starting coordinators

Refused queries in the first 5 s of a cold cluster, of 284: 14 and 44 before. With a warm-up of up to 20 s during which coordinators
decline, 80, because each query visited both and came back. Once a coordinator stopped declining while no other had room, 4.

The warm-up now plans wide queries around the best-connected table that a mapping fills. It gains little at 800 peers. In process,
on two busy cores, 20 s sufficed for 8 queries and 89 MB of memos. The next 8 queries of the workload took 76 s instead of 90 s
to plan, and the first 3.9 s instead of 8.1 s. The memos are too specific to the asker and the shape for so few queries to fill them.

Planning gets three quarters of the deadline instead of half, and searches half of the cores instead of a quarter. Neither was measured.

### One budget and one pool

`QueryBudget` holds the cuts of the deadline. Rows, dispatch buffers and large requests had a third, a quarter and in effect
another third of the heap, and now share 40% in `MemoryPool`. Large queries may fill five sixths of it, so that they cannot fail
a small query's dispatch. The caches of the planner and the relays keep their own bounds.

## Counting what is answered

The sections above describe `AskerBackoff` and the limit for late reads. Commit `c462eb54` is the last that has them.

With the record cache, a cold network of 800 completed 0 to 8% of 400 queries a second for minutes, and most askers said that no coordinator responded. A network of 100 on 8 shared cores did the same:
its two coordinators' event loops ran for 0.19 s in each second, and waited for a core for 1.46 s. The causes, which were fixed together:

| Cause | Change |
| --- | --- |
| Little's law counted every query that ended. Under overload most end at once, by a refusal or a cancellation, so the limit rose. | Only answers count. |
| A query that waited for "the last tenth" of its peers did not count. Of 800 results most are screened or cached, so a tenth is more than all its requests, and after 100 ms no query counted. | On saturated cores they count toward a second target of 750 ms. |
| Nothing bounded the event loop's backlog. Once it missed pings, askers refused everything, and reconnected. | A probe measures its lag every 50 ms. Two lags of over 100 ms halve the limit, down to 4. |
| An asker failed at once while it suspected all coordinators, as after one garbage collection. | It waits for half of the timeout. |
| One refusal, for a new shape too, held back all of an asker's queries for 250 ms. That refused 3% of a run with spare cores. | `ClientThrottle` sheds a token's queries only once more than two thirds are refused. |
| An admitted query had often waited a third of its time, and at two coordinators. | While a queue refuses, its waits are a quarter as long. |

`irregular`, 100 peers, snapshots, cold, on 8 cores that other work shared, at a load average of 85 to 130. Single runs, and the later builds also have a cheaper fetch, so only the end of the 503s is certainly due to admission.

| Build | Complete a second at 400/s, in each 10 s | "None responds" | Then at 1,500/s |
| --- | --- | --- | --- |
| `7b580810` | 1, 0, 0, 1, 4, 24 | 15,234 of 24,000 | 18, 0, 1 |
| The first five changes | 17, 70, 106, 136, 152, 195 | Not among the six commonest failures | 200, 200, 268 |
| All | 24, 39, 105, 172, 268 | The same | 138, 169 |
| All, with a saturated target of 250 ms instead of 500 (dropped) | 3, 30, 53, 106, 144 | The same | 117, 177 |

`OverloadBenchmark`, 30 live peers of the simple generator on 3 shared cores, from cold, at a load average of 120 to 180. Each rate ran for 20 s. The cells are complete answers a second in each 10 s.

| Build | 200/s | 600/s | 1,500/s | 4,000/s | Median 429 at 4,000/s |
| --- | --- | --- | --- | --- | --- |
| `ece584dc` | 0, 8 | 44, 70 | 100, 113 | 112, 151 | 64, 65 ms |
| All changes | 1, 45 | 100, 174 | 203, 266 | 208, 200 | 20, 27 ms |
| The same again | 44, 141 | 154, 153 | 162, 265 | 156, 215 | 29, 16 ms |
| Without `ClientThrottle` | 20, 95 | 104, 191 | 142, 193 | 72, 241 | 206, 166 ms |

So the throttle stays for its quick refusals; its gain in goodput is within the noise. It costs about 35 refusals in the 10 s after such an overload, where the old build had none. The capacity of this cluster was not
measured apart from these runs, so they show no collapse, but not the share of the capacity that is kept. The p99 of a refusal is still 0.7 to 1.4 s.

`BulkQueryLimits` stays, since [its gain](client-shares.md#large-queries-that-overload-one-member) was measured and nothing here replaces it. Turns still count queries, not their cost.
A coordinator still has one event loop, because all state of the transport and of dispatch is confined to it.

The members' and the coordinators' queues now share `FairQueue`. Commit `2be56217` is the last with `AskerQueue` and `ClientQueue`.

## Refusing only what cannot be served

The sections above describe the adaptive search limit, the queue that was cut after a second, and `BulkQueryLimits`. Commit `9e08c24a` is the last that has them.

At 800 peers of `irregular`, 8.6% of the queries were still refused after two minutes, with cores free. The causes below were found by reading, and fixed together:

| Cause | Change |
| --- | --- |
| Each search that got under 60% of a core halved the search limit, also during a pause of the collector. | A fixed limit of three quarters of the cores, lowered only while the event loop lags. The lag omits the collector's pauses. |
| A queue that had stood for a second was cut to a quarter of the limit. At 85% load, the backlog of a 400 ms pause stands for over two seconds. | A queue estimates its wait by Little's law, and takes whatever fits half of the query's time. That allowance shrinks with the share of refusals. |
| The asker with the most running queries went last, so a hub's queries expired in every backlog. | Every second permit can go to the oldest waiter. |
| On saturated cores, queries that waited for a slow member counted, which broke the promise that such a member causes no 429. | They never count. Stragglers are now a tenth of the asked members, not of all 800. |

### The targets under overload

80 peers of `irregular` with snapshots on 4 cores that other work shared. The settings alternated every 10 s on one running cluster, so the rows of one rate are comparable. Each figure is one window.

| Offered | Setting | Complete a second | p50, ms | 503 a second |
| --- | --- | --- | --- | --- |
| 1,000/s | Target latency 500 ms, as before | 210, 280, 257 | 917 to 1,110 | 3 to over 240 |
| | **200 ms** | 272, 336, 390 | 509 to 693 | 0 to 1 |
| | 80 ms | 289, 232, 364 | 306 to 340 | 0 |
| 650/s | Lag of 100 ms, as before | 409, 396, 279 | 619 to 864 | 13 to 17 |
| | **40 ms** | 430, 428, 431 | 366 to 454 | 0 |
| 5,000/s | An asker passes on two refusals for each answer, and four a second, as before | 112, 163 | 561, 700 | 0 |
| | **One, and two a second** | 128, 172 | 530, 587 | 0 |

An earlier run had found 250 ms worse than 500, but it compared two cold clusters. The short targets apply only while queries are refused, since a busy network can need more than 200 ms without any overload.

On one warm cluster that answered 535 of 550 queries a second, a target of 200 ms and a lag of 50 ms gave 585 and 531 at 1,500/s, and 346 and 356 at 4,000/s. That is the whole capacity at 2.7 times it,
and **65% at 7 times, which misses the 70% at 10 times.** Refusals take the same 4 cores there.

### Before and after

The same network from a cold start, on 8 shared cores at load averages of 70 to 180. The builds alternated, and differ only in admission. The last columns followed on 4 cores, for 10 s each.

| Build | Complete a second at 250/s, in each 10 s | At 450/s | At 1,350/s | At 4,500/s; p99 |
| --- | --- | --- | --- | --- |
| After | 66, 160, 202, 251, 229, 244, 250, 244 | 233 | 174 | 154; 4.8 s |
| `79932dea` | 4, 14, 32, 55, 97, 179, 190, 227 | 168 | 176 | 83; 8.7 s |
| After | 2, 11, 29, 52, 88, 240, 238, 243 | 256 | 326 | 220; 1.0 s |
| `79932dea` | 12, 33, 104, 194, 118, 192, 154, 222 | 179 | 273 | 50; 6.4 s |

The first 40 s follow the machine's load more than the build. Near capacity the old build kept refusing 20 to 88 queries a second in the last 30 s, and the new one 0 to 3.
The latencies beyond the timeout of 2 s are from the schedule of a client that shared its cores too; whether a peer sent anything late was not separated from that.

### The test of missed deadlines

Commit `02401382` replaced `manyConcurrentMissesOfTheDeadlineAreAnOverload`, when such misses stopped turning into 429. A check by someone else found the replacement **less strict**: it asserted no status,
so most of the queries could have ended with any error. It also polled for a throttle that lasted 250 ms, which a busy machine could miss. It now requires `deadline_exceeded` for every query,
and reads the throttle as each one ends.

## Work that an overload wastes

Commit `520b8552` is the last without these changes. At 800 cold peers it completed 29% of 400 queries a second on `irregular`, and 50% on `hard`, where 5% more ended with `rewriting_limit`.
Searches were 73% of a coordinator's samples there. The reproductions had 100 peers of `irregular` with snapshots, on five cores that other work shared. The cluster got 2.2 to 5 of them, so **only counts and large differences mean anything.**

| Waste | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| A throttled client passed on queries until their refusals returned, 200 ms later. | At 4,000/s the coordinators refused 965 to 1,051 a second, nine or more for each answer. | Queries in progress hold the client's tokens, from an empty bucket until a full one. | 535 to 570 a second, about two for each answer |
| An asker took a slow coordinator for flapping, which halved its silence limit. Each suspicion cancelled the queries in progress, and a second later closed the connection. | In a cold start, 2,800 suspicions in 30 s, and no answer | A coordinator never counts as flapping. Outages of two raise the limit by 3 s. A connection whose pings the other kernel acknowledges is kept for 10 s. | At most 500 suspicions in 10 s instead of 1,480, and 419 handshakes at the coordinators instead of 692, on fewer cores |
| One refusal moved an asker to the other coordinator, which searched its plans again. | Reading | [Askers stay](coordinator-choice.md#staying-under-overload). | Not measured |
| 48 direct and 16 background searches shared 32 cores. The direct ones missed their deadlines, and the wide plans that end the overload got a quarter of the time. | The profile at 800 peers | A quarter of the cores instead of three quarters, while they are contended | Not measured: it does not apply at five cores. |
| Each confirmation was hedged and had marks checked. Refused queries were confirmed too. | Thread times | [An adaptive delay](voter-loss.md#mark-checks-on-a-busy-machine); confirmation after admission | See there. |

| Offered | `520b8552`: complete a second, in each 10 s | `21a44dec` |
| --- | --- | --- |
| 400/s, after three minutes | 287, 201, 243 | 324, 335, 300 |
| 600/s | 174, 241 | 361, 224 |
| 1,500/s | 204, 110 | 123, 332, and later 336 |
| 4,000/s | 83, 109 | 237, 256 |

Those are single runs, and the second build has one change to the planner too. No response of the first, and one of the second, came after the timeout.

Then two clusters of 40 live members of `hard` alternated three times, for 15 s at each rate. Other work left them 2.2 to 4.8 cores, so the cells are complete answers for each second of CPU time.
300/s already exceeded the capacity of both, which was therefore not measured. The second build also has the other work of that day on planning and fetching, so only the shares compare.

| Build | 300/s | 900/s; share of the first | 3,000/s; share of the first |
| --- | --- | --- | --- |
| `520b8552` | 24, 38, 46 | 13, 28, 20; 54%, 74%, 43% | 9, 15, 19; 37%, 38%, 40% |
| `19f74cda` | 48, 70, 81 | 41, 55, 65; 86%, 79%, 81% | 22, 33, 81; 46%, 47%, 100% |

**That misses 90% at three times the capacity and 70% at ten times,** although on 2.2 cores 3,000/s was 19 to 29 times what the second build completed at 300/s. The run with 100% had nearly twice the cores of its reference.
At 3,000/s, up to 12% of the responses came later than 2 s after their scheduled start, against up to 4% before. The client was starved too, and the two causes were not separated.

### Wrong guesses, and what was not built

- **Hedges were no cause.** They were 0.5 to 0.7% of the requests at 800 peers.
- **The JIT is no cause at 800 peers.** Its queue was empty after 65 s. On five cores it is the main one: a cold cluster completes almost nothing for 30 s or more, before and after these changes, so small reproductions of a cold start mislead.
- **Letting a search outlive its query** would cache a plan that few queries use again, and its memos are kept anyway.
- **Fairness lowers the goodput.** It sheds the busy askers, whose plans are cached, and keeps the quiet ones. Shedding in proportion would keep the mix, and would let a few crawlers harm everyone.
- **A slower refill of the throttle** would help where a coordinator's event loop gets 4% of a core, and would prolong the refusals after every overload.
