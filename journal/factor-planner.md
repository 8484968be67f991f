# The factor planner

## Problem

The search over whole goals was tuned to the first generator. On an independent network at 800 peers and 400 queries a second,
92% of the queries were refused. [Record keys](record-keys.md) made plans finish there. On a second independent network, with
value functions on most links and a dozen optional columns, 95% were refused again.

The [hard generator](hard-generator.md) reproduces that. With the record-key and cycle patches and 40 times its work budget, the
old search had not finished 38 of 40 plans after 10 s at 800 peers, nor 29 at 24 peers. It takes 0.19 s on the simple profile.
The generator is thus far harder than the second per query that was asked for. We did not weaken it.

The goals at a peer differed in which columns they had lost, converted or filtered. Each was unfolded, minimized and compared as
a whole, so no work carried over between them.

## Options measured before

Throwaway prototypes on the first independent network, in process, for a query that its peer never sent. Repeats vary twofold.

| Design | Median, p99 | Heap |
| --- | --- | --- |
| Record keys, the old planner, warm | 21, 989 ms | 710 MB |
| Factors beside the old planner: 96 distinct ones at a peer that saw 1,192 goals | 15, 105 ms | 136 MB |
| + six wide subqueries for each origin. Rejected: they cover 12% of the catalogs' subqueries, and lose `LIMIT` pushdown. | 8.4, 100 ms | 109 MB |
| + non-NULL row keys | 3.1, 30 ms | 82 MB |
| Rejected: one interned graph of whole goals | p99 725 ms | 559 MB |
| Rejected: shared plans at a hub; 41% of the goals fall back | 1.6, 81 ms | 117 MB |

That prototype handed goals with functions or unusual joins to the old search. Without a plan cache it made the cluster slower:
9.7% refused against 0.3%.

## Design

[docs/architecture.md](../docs/architecture.md#the-planner) describes it. It takes every goal, so the old search, its goal memos,
plan repair and [wide plans](wide-plans.md) are deleted. What it needed beyond the prototype:

- **Conversions leave the factor.** Otherwise each chain of value functions makes a new factor at every peer behind it.
- **Factors that read the same branch of a rule's body are joined first,** or rows cross. That alone merged most factors of an
  attribute-value layout. A memoized test now finds the factors whose result does not depend on the branch's row.
- **Code tables are replaced by their rows.** A join with one added an atom in each round, so such cycles did not close.
- **Containment across anchors.** A query for persons otherwise kept "senders of letters" beside "all persons".
- **Size limits apply only behind a cycle that a probe has shown to grow.** A limit of 1,024 goals at a peer cut wide
  queries at 200 hard peers, so it now counts only goals that grew around a cycle. One of 2,000 parts before minimization cut a group
  of 96 alternatives and then looked like a recursion; it now counts the required part alone.
- **A failed test skips other tests.** Whether a conversion or a factor covers a goal does not depend on its neighbours, so
  `GoalIndex` skips each goal with a feature that has failed. Its gain was not measured alone.

## The anchor

Any required atom gives the same rows, but the choice decides the cost.

| Choice | Result |
| --- | --- |
| In a rule: the table that the primary key is made from | Paths disagreed on the anchor, and their goals could not prune each other. |
| In a rule: the table with the most joins | The anchor drifted to link tables; 250 goals at a peer. |
| **In a rule: the table that separates the most target columns** | The same table in most rules that read a layout. |
| Choose again whenever a goal is one large factor | Cut a few outliers, but caused drift elsewhere. Removed. |
| In a query: slots in the most directions, where the anchor's own count as one | Took the person in "letters of a person", since only its key is joined. All columns of the letter were then one factor, and a redundant anchor became a self-join. |
| In a query: the most factors with slots, plus one for a joined record key | Fixed that; see below. Both took a sender's row over its letter when the name had three columns. |
| The same without the key; the largest table | As good on the independent network, but took attribute rows on the hard one. |
| The table with the most neighbours in the layout | Best on the hard generator, but twice the memos on the independent network. |
| **First a row whose key joins several branches, then the most factors** | The best counts of each. At 24 hard peers, seed 31, limited plans fell from 12 to 5 of 300. |

Counting factors by itself, on the independent network at 800 peers, seed 1, queries 401 to 500 against 401 to 600, one run each:
mean 156 to 62 ms, 10,600 to 8,000 rewritings, memos 647 to 242 MB. Plans on the hard generator did not change.

## What failed

- Interning the join of a containment test's premises filled the heap with goals that were used once. The container memoizes the
  result under a list of ids, and joins only on a miss.
- Assuming that derived rows respect primary keys, which is unsound, gained only 1.5 times. So self-joins are not the cause of
  what remains.
- Keys and values of `MemoTable` in parallel arrays: `get` is 22 to 27% of a warm search, all cache misses, but the mean went from
  57 to 54 ms in two runs each, which is noise. Reverted.
- Without minimizing the assembled goal, a redundant anchor reaches the peer as a self-join. That step is back where the anchor's
  table repeats.
- Raising the limit on alternatives made one of 2,000 random networks minimize for over 30 s. A group now has a work limit.
- After a timeout, the search still gave each peer one goal and built all subqueries, which overran a deadline of 5 s by 4 s in
  a cold planner. Both now stop after another eighth of the time.
- A coordinator's heap of 2 GB was too small: the memos of 800 peers reached their third of it, and every search was cold again.

## Checks

`RandomNetworkTest` on other seeds found two wrong `complete` answers, both fixed and now case files. After that,
36,000 further networks gave no wrong row and no wrong `complete` answer; four more batches of 2,000 did not finish, because the
reference evaluator was too slow. One network stalled the collection of the coverage, which was quadratic and is fixed. Four seeds broke other promises; [the chase](chase-fallback.md#code-rows-and-the-deadline) describes their fixes.

## Where it stands

[The figures](#the-first-figures-of-this-planner) are below. A cold unfolding of a factor takes about 100 µs, and a warm
rewriting 4 to 8 µs. The roofline for any search that visits each of 3,200 mappings once is about 10 ms.

The wrong guess was that factors would also shrink the number of goals. They make each goal cheap, but the goals that no other
contains are real: 2 to 3 at a peer on the independent network, and 10 to 45 on the hard one, where a query of twelve columns made
262,641 rewritings. Each is also a path in `covered` and a goal for the peer to run. **The target of 100 ms for a new query is
missed, and at 800 peers of the hard generator most new queries do not finish planning within a timeout of 2 s.**

The figures above are for the rates that are now the profile `extreme`. [planner-speed.md](planner-speed.md) continues from here.

## On running clusters

The independent `peak` workload at 200 peers, 50 queries a second, on 8 cores; one run each, seed 11. Other changes landed between
the runs, so no row is the gain of one change.

| Build | p50, p99 | Refused | CPU a query |
| --- | --- | --- | --- |
| The first factor planner, without start-up caches, after 20 s of warm-up | 302 ms, the timeout | 8% | 144 ms |
| + one admission controller; start-up caches and 60 s of warm-up | 131, 926 ms | 0 | 114 ms |
| + the anchor choice, the larger heap and the [join changes](hard-execution.md) | 39, 466 ms | 0 | 84 ms |

The hard generator at 200 peers did not hold 5 queries a second on those cores with the second build: 43% complete, and 1.4 s of CPU
a query, about half at the coordinators and half at the peers.

## The first figures of this planner

### An independent workload

Its generator, load and checker were written from the specification alone, and are not in this repository. It has natural keys,
code tables and lossy chains, but no value function other than `CASE`. All 800 members ask, Zipf-distributed, with commits every
second, an edit every 30 s and outages of 10 s. The checker tests every response's status, version and deadline, and the rows
and coverage of a random sample, about a quarter in the runs of the table.

800 peers on 32 threads of an AMD EPYC, with SQLite files of about 1 MB or less, at 100 queries a second. Each run is 60 s after a
warm-up of 60 s. The builds alternated on a new seed, and the first three runs lost CPU time to other tenants of the host.

| Build | p50 of the responses, ms | p99, ms | Refused | Partial without an outage | CPU a query, ms |
| --- | --- | --- | --- | --- | --- |
| `147c370` | 796, 835, 878 | the timeout | 73, 68, 59% | 26, 31, 40% | 235, 262, 287 |
| `17e9d05` | 145, 73, 73 | 1,345, 560, 595 | 0.17, 0.03, 0.03% | 0.51, 0.10, 0.10% | 198, 174, 172 |

Of `17e9d05`'s answers, 76 to 80% were complete, and 20 to 24% were partial during an outage. With the warm-up, 12, 1 and 1 of its
12,252 responses came more than 250 ms after their deadline.

At 200 queries a second, one run of `cc70f38` beside other work had a p50 of 239 ms. 1.3% of its queries failed, so its p99 was the timeout.

### The extreme profile

`PROFILE=extreme SIZE=1MB bench/run PEERS SEED`, one run each, at `cc70f38` for 100 peers and `6538cf1` for 800:

| Peers, seed | Cores | Queries a second | Timeout | Warm-up, duration | p50 | p99 | Complete | CPU a query |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100, 62 | 8 | 5 | 2 s | 120, 200 s | 130 ms | the timeout | 98.6% | 529 ms |
| 100, 63 | 8 | 5 | 2 s | 120, 200 s | 270 ms | the timeout | 93.4% | 691 ms |
| 800, 61 | 32, beside other work | 1 | 30 s | 60, 180 s | 4.7 s | the timeout | 69.5% | 11.6 s |

At 800 peers, 15% of the answers were partial during an outage and 15% with `rewriting_limit`. The mean answer had 3.5 MB for 225 rows.
The median new query takes longer to plan than the benchmark's timeout of 2 s, so no rate holds with that timeout.

### Planning

The planner alone, mostly on queries that their peer has not sent before, on one thread, for five new seeds each, with five JVMs on 8 cores. The ranges are over
the seeds. A plan is *limited* if it lists a peer as `rewriting_limit`, with a timeout of 60 s.

| Network | Peers | Queries timed for each seed | p50, ms | p99, ms | Limited plans |
| --- | --- | --- | --- | --- | --- |
| Independent, `cc70f38` | 24 | 301 to 600, with repeats | 0.6 to 0.9 | 23 to 59 | 0 in 3,000 queries |
| | 200 | likewise | 7 to 8 | 106 to 329 | 0 in 3,000 |
| | 800 | likewise | 25 to 34 | 349 to 600 | 0 in 3,000 |
| Extreme, `6538cf1` | 24 | 1 to 100, in a cold JVM | 45 to 89 | 2,300 to 3,300 | 0 in 500 |
| | 200 | likewise | 176 to 390 | 11,000 to 20,000 | 0 in 500 |
| | 800 | 1 to 30, in a cold JVM | 1,600 to 7,600 | 22,000 to 51,000 | 10 in 150 |

Six of those ten ran out of time. The memos of 800 peers took about 200 MB on the independent network, and up to 1.8 GB on the extreme one.
