# Predicting results at the relay

The summaries have since moved to the coordinators; see [routing](routing.md).

## Problem

At 800 peers and 400 queries/s, ordinary peers took 34 ms of CPU a query, although most subqueries have no rows. Each peer
decoded every subquery on cold caches, only to find its value missing from a Bloom filter. A join waited for two batch
intervals, so joins set the p99, and a longer interval could not buy CPU.

## Method

200 peers (`generate --seed 1`), 2 relays and 2 coordinators on 8 cores of a shared 32-core machine, the full mix without
churn, for 30 to 40 s after a warm-up. Each figure is one run, at a load average of 50 to 180 from other work.

The rate is 100 queries/s. An answer has about 50 rows at any network size, so that rate gives each peer as many
subqueries with rows as 400/s gives one of 800. The first model ran at 400/s, and measured mostly SQL. This one
understates the saving on subqueries without rows, of which a peer sees a quarter as many as at full size.

## Design

The contract asks for every commit that precedes the start of the query, not that of the subquery. One look at the
database file after that start therefore serves all rounds. The relay holds the filters and the recent results, and a
message is a check of the version plus the subqueries that may have rows.

| Version, at a fixed interval of 30 ms | By person: p50 | Join: p50 | All: p99 | CPU a query: ordinary peers | Relays |
| --- | --- | --- | --- | --- | --- |
| Filters and results at the peer | 52 ms | 94 ms | 229 ms | 36.4 ms | 4.3 ms |
| At the relay | 40 ms | 44 ms | 112 ms | 34.4 ms | 4.9 ms |
| ... with everything below, [direct TLS calls](transport.md), and a faster evaluator and planner | 29 ms | 31 ms | 73 ms | 17.7 ms | 3.4 ms |

The first row ran under more foreign load than the second, so compare its joins with its own by-person queries. The
second round became almost free. The gain in CPU alone is within the noise of this model.

A query's start could travel as an age, which the relay subtracts from its clock. That is wrong if the relay's machine
was suspended between a check and the query. `ArrivalLog` uses the first message that the coordinator stamped after the
start, which depends only on order.

Later rounds are sent without waiting for the batch. Under overload every query would qualify, and the extra messages
would feed the overload. So they have a scheduler of their own, at four times the rate, and only a call that needs fewer
than half of its peers uses it.

## What still reaches the peers

Of the subqueries of the mix, 63% were excluded by a filter, 15% were cached, and 22% were sent. Half of those sent had no
rows. We infer that most are names that the peer stores as a recipient, in the same column as the senders.

| Change | Effect | Kept |
| --- | --- | --- |
| Filters twice as large, for fewer false positives | Not visible at 200 peers. False positives grow with the peer count, and true ones do not. | yes |
| Keys with a subquery's id instead of its bytes | Not measured alone. Before it, 48 MiB filled in about a minute, and repeated requests began to miss. | yes |
| Answering a request from the cached result of one of its filters | 1.4% fewer sent. We infer that the planner gives a query with dates another subquery. | no |
| A filter over a subquery's output, which would know senders from recipients | Not built: it needs a whole join for each peer and subquery. | no |

## The relays' pauses

Every query waits for every relay, so their pauses add up.

| Step | Young pauses |
| --- | --- |
| Results in a `LinkedHashMap`, 64 MB young generation | 11 to 18 ms |
| ... 24 MB, tenuring threshold 1, on a saturated machine | 20 to 44 ms |
| Results in a circular log of byte arrays | 4 to 10 ms |
| Dictionaries add a subquery only when it is sent again | 1.6 to 1.9 ms, and one of 10 ms in eight |

With the last step, a coordinator also keeps each plan's groups and their encoded references. Grouping and encoding were
7.7% of its CPU at 800 peers before, and 1.4% at 200 peers after. The two sizes are not comparable.

The goal of halving the relays' CPU was missed. A message costs a relay about 50 µs, half of it in the kernel, and 18% in
the single function that ends the wake-up of the peer's thread.

## A wrong assumption

"A version never recurs" was false. A symbolic link that pointed to another database for one query, and then back, left
the first file's inode and times as they were. The relay had cached the other file's rows under the first one's summary,
and served them as complete. `FileReplacements` now ends a version once any session has seen another file at the path.
