# Snapshots on real machines

## Problem

Snapshots, summaries and mirrors had been measured only on one loaded machine. The targets, at 400 queries a second:

| Target | Required | Measured |
| --- | --- | --- |
| Complete answers with two mirrors, churn and 1% down | 99.9% | **Met:** all 35,440 |
| p99 in the minute after a hub, a relay and the leader fail | 300 ms | 327 ms |
| p50 and p99 between cities | 200 and 450 ms | **170** and 597 ms |
| p99 with 5% of the members 300 ms late | 150 ms | 505 ms at 200/s; 364 to 435 ms without late members |
| p99 on 200 one-core machines with 2 GB each | 150 ms | The timeout; 287 ms at 200/s |
| p99 on 800 one-core machines | 200 ms | Not run, since 200 machines did not sustain the rate |

Unless `hard` is named, the network is `--profile simple`, so that planning does not hide the rest. The machines are virtual, with 4 GiB a core, speeds that differ by up to a factor
of two, and an MTU of 1,500. Their traffic passes through tunnels on their own cores, with a round trip of about 3 ms. The client has its own machine.
There is a mapping edit every 30 s, and each member publishes hourly. Each figure is one run. Every answer was checked, and none was wrong.

## 800 members on 40 machines

Four cores each; network seed 201, 10 MB databases, two mirrors, 20 relays and 20 coordinators, CUBIC, `--gzip`. The rows are consecutive parts of one run at 400/s,
which began after 185 s of load. Latency was still falling with the warm-up, so they do not compare with each other.

| Part | Queries | p50 | p99 | Not complete |
| --- | --- | --- | --- | --- |
| One ordinary peer is killed | 22,949 | 68 ms | 560 ms | 0 |
| The minute from 1 s before the hub, a relay and the leader are killed for 15 s | 24,231 | 51 ms | 327 ms | 1, `rewriting_limit` |
| From 2 s after eight members went down, among them a voter and two coordinators, and a ninth is killed | 35,440 | 48 ms | 292 ms | 0 |

A query took 104 ms of CPU time: 39 at coordinators, 18 at relays and 45 at ordinary peers. Of about 900 planned subqueries, 310 were sent, and relays answered 87% of those from their caches.
A coordinator's samples were 58% planning and 21% assembling subqueries. Never-sent SQL texts had a p99 of 513 ms, and all queries 393 ms.

**The outages do not show in the tail.** The 15 s windows around the kill had a p99 of 259 to 380 ms, and those without a fault 332 to 393 ms before it and 270 to 329 ms afterwards.
So the floor for that target is the p99 without faults, which planning sets.

**A cold start is slow.** At 400/s, half of the first minute's queries were refused. After all coordinators had restarted, they fetched 6.8 GB of summaries in 130 s.

### The hard generator

Seed 202, 1 MB databases, the same machines. No rate kept the failures below 1%, because the widest new queries exceed their share of the timeout at any load.

| Coordinators of four cores | Offered | Complete answers a second | Complete | Refused | p50 | Coordinators' CPU a query |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 60/s, nearly cold | 55 | 92.5% | 0.6% | 302 ms | 775 ms |
| 40 | 100/s | 94 | 93.7% | 1.4% | 237 ms | 519 ms |
| 40 | 200/s | 165 | 82.4% | 10.6% | 423 ms | 396 ms |
| 20 | 100/s | 85 | 84.6% | 7.4% | 365 ms | 401 ms |
| 20 | 200/s | 127 | 63.4% | 26.9% | 842 ms | 256 ms |

40 coordinators at 200/s fail about as often as 20 at 100/s, so capacity is about proportional to their number. With 40, all other roles took 80 to 100 ms a query.

## Between cities

Four sites of ten machines, with round trips of 20, 25, 35, 40, 50 and 60 ms, 5 ms of jitter and 0.1% loss. Each site has five relays and five coordinators. The client is at one site, and asks at all.

**Roofline.** The client's round trip to the asker averages 29 ms, and reaches 60. Nearly every query needs the farthest site, at 40 to 60 ms. With the local median of 48 ms, that is about 135 ms.
A join crosses twice. With the local p99 of about 300 ms, the p99 cannot be below about 400 ms until planning is faster. A lost segment adds at least one round trip, and windows were 8 to 16 segments.

A relay was chosen by the peer's name, so a round crossed between sites twice. Live members need those groups for batching, but snapshots do not. `RelayDistances` now keeps a
snapshot's subqueries on the relays near the coordinator. The cost is a cache at each site: 80% of the sent subqueries hit it instead of 87%. A throwaway switch alternated the two in one run, 40 s each after 20 to 25 s of settling:

| Relays | p50 | p99 |
| --- | --- | --- |
| Near | 209 ms | 801 ms |
| By name | 270 ms | 889 ms |
| Near | 194 ms | 682 ms |
| By name | 212 ms | 564 ms |
| Near; a later run of 60 s after 30 s | 170 ms | 597 ms |

The network was still warming up. Against that trend the median gains about 50 ms, which is one round trip, and **no gain in the p99 is shown.** The last row had one partial answer in 23,884.

Not built: asking the nearest mirror. With two mirrors on four sites, many members have no near copy, and a query waits for the slowest.

## 200 one-core machines

### 1.8 GB each, without mirrors

Seed 203, with 14 relays and 20 coordinators. Mirrors were left out, because each copy takes a core for about five minutes.

| Build | Rate | p50 | p99 | Complete |
| --- | --- | --- | --- | --- |
| Before, from a cold start, for 140 s | 400/s | The timeout | The timeout | 0.1% |
| Before | 100/s | 62 ms | 617 ms | 100% |
| Before | 200/s | 77 ms | 693 ms | 100% |
| Before | 400/s | The timeout | The timeout | 46% |
| Relays forward everything, in batches of 10 ms | 400/s | 1,213 ms | The timeout | 73% |
| **Relays have an `EvaluationBudget`**; four windows of 15 s | 400/s | 355 to 531 ms | 1,485 ms to the timeout | 98% |
| The same | 200/s | 63 ms | 287 ms | 100% |

The rows are in the order of the runs, so later ones are warmer, and the new relays had unrelated changes too.

**Summaries exclude almost nobody here.** This network has 5,000 persons, and each member has filler letters to most of them. About 165 subqueries a query were sent, of 220.
Each coordinator fetched 400 to 560 MB of filters for that, through the relays, which slowed the cold start.

**The relays did the work of their groups.** At 100/s their machines were 28 to 56% busy, and two thirds of a relay's samples were evaluation on its cache, on one thread under C1. A relay with one core now spends at most a
quarter of its time on that, and leaves the rest to the peers. **That gain is not established by itself.** On the 10 MB network below, at 400/s, a throwaway switch alternated every 35 s. The trend is larger than the difference:

| Budget | Off | On | Off | On | Off |
| --- | --- | --- | --- | --- | --- |
| p50, ms | 1,058 | 623 | 679 | 430 | 306 |
| Complete | 79.3% | 96.4% | 92.8% | 99.1% | 99.9% |

Each window with the budget beats the mean of its neighbours, but the last window is the best. Larger machines keep no budget, since a subquery costs its peer about three times what it costs a relay.

**Roofline.** A query took 69 to 88 ms of CPU time, of which relays had about 20 and coordinators 20 to 30. At 400/s that is 57% of 14 cores and 40 to 60% of 20, before the tunnels, which took about as much again at a relay.
Every query waits for the busiest of them. The target needs fewer subqueries, as in the next section, or more role holders, which was not tried. [Live members](simple-benchmark.md#200-machines-with-2-gb-each) had a p99 of 208 ms
on an earlier build, with one message for each 25 ms, a cache of results and an MTU of 60,000.

### 10 MB each, with two mirrors

The same machines and seed, at 200/s, with word searches and counts in the mix. A cold start at 400/s had failed 62% of the queries in its third minute, and the warm cluster still failed 5.5% at that rate.
The rows are consecutive parts of one run. Throwaway switches turned off one mechanism at a time.

| Part | Queries | p50 | p99 | Not complete | Subqueries a query: sent, from a cache, hedged |
| --- | --- | --- | --- | --- | --- |
| All on | 7,902 | 62 ms | 428 ms | 0 | 142, 103, 1.5 |
| Without routing by summaries | 5,094 | 205 ms | 873 ms | 9 | 233, 89, 7.6 |
| All on | 5,353 | 69 ms | 435 ms | 0 | 145, 99, 2.9 |
| Without the relays' cache | 5,079 | 93 ms | 672 ms | 6 | 150, 0, 3.4 |
| All on | 5,122 | 64 ms | 364 ms | 0 | 151, 102, 2.6 |
| Ten machines send 300 ms late: the first 20 s | 4,339 | 71 ms | 504 ms | 1 | 137, 95, 2.4 |
| The next minute | 11,884 | 74 ms | 505 ms | 4 | 144, 95, 3.1 |
| The same without hedging | 6,016 | 353 ms | 1,135 ms | 27 | 143, 97, 0 |
| The minute in which the hub, a relay and the leader pause for 15 s | 11,955 | 56 ms | 438 ms | 1 | 145, 103, 2.2 |

The late machines included a relay and a coordinator. They were declared as outages, so they got no queries from the client. Their floor is the first hedge, 30 ms or more, on top of the p99 without them, which already misses the target.
The few partial answers listed running members with `timeout` although these had mirrors.

### Running members that time out

Three answers of `hard` clusters on one busy machine listed 5 to 18 running members with `timeout`, one of them with two mirrors. All were of the form `WHERE MATCH(name, ?) ORDER BY name LIMIT 50`.
To bound a page, the evaluator samples the sort column's index, unless a filter on *another* column is selective. So it read that index from its start, to its end if the matches did not fill the page.
Every mirror does the same, so hedging multiplies the work. One replay took 3.5 s of CPU time on 72 peers, and sampling was 19% of the ordinary peers' profile.
The runs above had word searches, and those on 40 machines had no such answer. Their queries were not kept, so the same cause there is an inference.

A pattern on the sort column now counts as selective if its rows fit the read-ahead. On 32 peers, five such searches for surnames took 10 to 53 ms instead of 63 to 182 ms. In four alternating rounds of
the mix, ordinary peers took 7.4, 6.1, 4.8 and 5.3 ms a query instead of 7.4, 7.2, 5.4 and 6.5. Three searches for given names still took 0.9 to 1.6 s of CPU time each.

Reading found a second cause. A request for over 1,024 rows was never hedged, since its replica had just answered a probe. But a relay's cache can answer that probe.
Such a request is now hedged after a third of its time.

## Kinds of summary

Computed offline, for 5,000 lookups of a sender's name with the benchmark's distribution, on the network of 800 peers. The filters are those of the product. The rows for 10 MB are scaled from 80 peers.

| Summary of the name column | 1 MB: peers selected | Size a peer | 10 MB: peers selected | Size a peer |
| --- | --- | --- | --- | --- |
| Bloom filter, with words and prefixes (built) | 154.1 | 56 kB | 324.2 | 227 kB |
| The sorted values, deflated | 153.9 | 7 kB | 324.1 | 32 kB |
| Bloom filter without the queried persons who are only recipients | 126.5 | 22 kB | 127.1 | 67 kB |
| Peers with a matching row | 126.2 | | 126.6 | |

The filter's false positives are negligible. **The loss comes from senders and recipients sharing a column,** and grows with the database. [Routing](routing.md#a-wrong-guess-about-the-hard-generator) had put
it at a quarter, on a small network. A filter for each role would send 2.5 times fewer subqueries at 10 MB. It needs a summary of a join, and a test that follows the subquery's joins, which were [built later](semi-join-filters.md).
The deflated values are seven times smaller, but generated names compress unusually well, and that form answers no word search.

## Against postgres_fdw and one central table

`PUBLISH=snapshot SIZE=1MB POOL=8 RATE='50 200' JIT_RATE=100 JIT_WARM_UP=100 WARM_UP=5 DURATION=20 bench/compare-fdw 100 205` on one machine of eight cores, which also ran the client. Ranges of three alternating rounds at 50/s:

| System | p50, ms | p99, ms | CPU a query, ms |
| --- | --- | --- | --- |
| postgres_fdw | 73 to 80 | 101 to 124 | 73 to 77 |
| Snapshots, `simple` | 8.9 to 10.2 | 36 to 42 | 20 |
| Snapshots, `hard` | 12 to 13 | 109 to 129 | 29 to 32 |
| One central table | 1.3 to 1.4 | 5.1 to 5.7 | 0.8 to 1.1 |

At 200/s, `simple` had a p99 of 118 to 135 ms with 13 to 15 ms of CPU time, and the central table 6 to 7 ms. `hard` failed 5% in its first round, the only one that was read. postgres_fdw refused a third, but its pool was sized for 50/s.
