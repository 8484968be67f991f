# Fewer goals, fewer unfoldings, and the memo budget

## Problem

At 800 peers, the search of a never-seen query took 170 to 420 ms of CPU time on `irregular`, and had to reach about 15 ms. One part of that is the
cost of a step. This entry is about the number of steps, and about the steps that miss the memos: each costs about 25 µs, against 1 to 4 for a hit.

The method was to print the goals at one peer for the slowest queries of each network, and to ask why none contains another. All numbers are from one thread
on 32 cores at a load of 100 to 160, over the first 150 queries of the tuning seeds unless noted. Counts are exact; times vary by a third.

The floor is one rewriting for each final goal and each edge: 26,000 a query on `hard`, whose 6,900 goals are real. The search makes 41,000.

## Changes

Each row is measured on top of the rows above it, and the last column is its gain alone.

| Change | Network | Rewritings a query | Gain |
| --- | --- | --- | --- |
| None | `irregular` | 19,326 | |
| One normal form for the parts of a date's text (`DateTexts`) | | 15,809 | 18% |
| Comparisons with any mapping's codes stay in the root goal; code lists are sorted | | 13,168 | 17% |
| A copy or code list covers a constant that the filters imply | | 11,065 | 16% |
| A goal skips the rules of an `ONLY` edge that add nothing to it (`OnlyRules`) | | 8,026 | 27% |
| None | `workloads` | 11,129 | |
| A key column that a mapping leaves empty keeps its link | | 7,153 | 36% |

On `hard`, all of these together took 43,400 rewritings to 41,400. The slowest query of `irregular` fell from 487,000 to 102,000.
Release 597893b4 needed 29,452 on `irregular`, so [keys by row for several source tables](record-identity.md) had already removed a third. On `workloads` it needed 7,082.

| Change to the cost of a miss | Measured |
| --- | --- |
| An `ONLY` edge takes the relay edge's unfoldings of the factors that its rules add nothing to | 437,000 unfoldings in 400 queries of `irregular` became 331,000. |
| The anchor of a query is the row whose largest branch has the fewest slots | On `extreme` at 200 peers, one of 100 queries had taken 60 s, and is now not among the five widest. With the changes above, the mean fell from 1,219 to 551 ms. The other networks' counts moved by under 1%. |
| Loops for streams in unfolding and factorizing; no normalizer call for ASCII | Two passes at 200 peers, beside the old code: `hard` 87 and 94 ms for 98 and 109, `workloads` 13 and 15 for 17, `irregular` 19 and 26 for 24. |
| Hashes of goals include guards and constraints on calls | Colliding keys had been 2.7% of a profile, and were then gone from it. |
| A factor that only removes rows counts as a restriction in the search order | At 200 peers, 10% fewer rewritings on `workloads`, 3% on `hard`, 1% on `irregular`. |

**Codes.** A query's `role = 'creator'` had left the root goal unless the asker's own mappings named that code. The search then carried every role through all peers.
Now a peer whose codes cannot match is `excluded` instead of `covered`, in 17 of 400 answers at 200 peers. Their rows were equal.

**`ONLY` rules.** Two thirds of the mappings of `irregular` have one, as the remedy for a round trip advises, and 59% of all goals were at the nodes for stored rows.
Most such rules repeat a relayed rule with one more column.

**Links.** The [new hidden keys](record-identity.md) listed a link only if some rule filled it. A mapping that omitted the biographies thus gave its target a second node,
and each goal went to both: 1,146 nodes for 853. They are now 864.

## Measured, and not built

| Idea | Result |
| --- | --- |
| A complete containment test | The full test on assembled goals finds only 5.1% of the final goals redundant on `hard`, 2.6% on `irregular` and 1.9% on `workloads`. I had expected a fifth. |
| A finer search order: lengths of value lists and code lists, bounds of ranges, conditions of alternatives | Each gained 1% on `hard`, and nothing elsewhere. A third of the kept goals are superseded, but most before they expand. |
| Merging goals that differ in one filter's domain | Not counted. In the printed lists of `hard`, one pair of 22 goals qualified, and a merged goal has no single path. |
| Removing self-joins on a key by value | Not exact: a rule that flattens a child table writes several rows with one key. |
| Always the anchor with the smallest branch, without a floor of three slots | As good on `extreme`, but 1.6% more rewritings and more memos on `workloads`. |

## One graph

Queries that read a record had a second compiled graph with an eighth of the heap, and 77% of those of `irregular` used it. With the record rules for all queries, the others needed
0.3% more rewritings on `workloads`, 0.04% on `hard`, and 1% fewer on `extreme`. Lookup variants with a record do not double the goals, since the variant without it
contains the other at once. The second graph is gone; 61f0a5ce has it last.

Those counts hid a regression, which only the comparison of answers showed: one of 60 queries on `extreme` became `partial`. The variants had doubled the cases
inside one unfolding for each lookup, past its work limit. A goal that reads no record now unfolds without them (`RecordVariants`).

## The budget

[Eviction in place](search-stream.md#full-memos) has replaced this design, which is last in `d0a95903`.

The memos of `irregular` reach 150 MB after 400 queries and 300 MB after 800. They used to be discarded at their limit, with the compiled rules.

| Option | Verdict |
| --- | --- |
| Evict cold factors | Not built. The packed tables need dense ids, and a warm search touches no factor that could record its use. |
| Replace the tables of some peers | Not built. An eighth of the peers has a quarter of the edges, the neighbours' transfers keep the old tables alive, and nearly every plan loses paths. |
| **Plan the recent root goals on an empty copy in the background, and switch at the limit** | It needs no knowledge of the memos, and keeps what the traffic uses. The copy shares the compiled rules. |

The copy starts at 60% of the budget, can grow to 25%, and takes over at 75%. Cached plans do not survive the switch. With a small heap and many new shapes a second,
one background thread warms up only a part before the switch. That was not measured on a cluster.
