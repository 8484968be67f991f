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

[docs/performance.md](../docs/performance.md#main-job) has the figures. A cold unfolding of a factor takes about 100 µs, and a warm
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
