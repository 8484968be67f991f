# The chase as a fallback

## Problem

The plans of 76 of 600 [enumerated networks and rings](recursive-cycles.md) were limited, 71 of them rings. For most, no data showed
a recursion, so nothing refused them and every answer stayed partial.

| Among the limited plans of a network, with 3 s to plan | Networks |
| --- | --- |
| The cycle probe saw goals that keep growing | 32 |
| That, and a search that ran out of time | 39 |
| Only the limit on one unfolding | 5 |

## Options

| Option | Outcome |
| --- | --- |
| Better containment tests, larger limits | [Closed none](recursive-cycles.md#closing-more-finite-cycles). |
| Goals with shared unions | Not built. It helps where goals are many but finite, not where they keep growing, and needs a new form of goal in the planner and at the peers. |
| Each origin chases its own rows | Not built. An ordinary peer has neither the mapping graph nor the heap. |
| Run the whole reference evaluator for a limited query | Not built. It names no sources, and one large peer would spoil it for all. |
| **The coordinator chases each limited origin, and matches the root goal** | Chosen. Paths never mix origins, so each peer succeeds or fails alone. Joins, pages and snapshots work as for any rows. |

The chase is the reference evaluator's, so for these peers that evaluator is no longer an independent oracle. A second chase would have been
a copy of it. The case files and `ChaseFallbackTest` have rows from neither.

## Results

With 1.1 s to plan, at load averages of 50 to 250 on 32 cores:

| | Networks | Complete by rewriting | Complete with the chase | Partial |
| --- | --- | --- | --- | --- |
| All pairs, features and triples | 12,957 | 12,628 | 329 | 0 |
| Seeds 0 to 599, half of them rings of up to six | 600 | 522 | 78 | 0 |

A recursive cycle is complete too, if the data reach a fixpoint. On three running peers with 12,000 rows and a transitive rule, the first query took 1.7 s and 2.3 s of CPU. Later ones reuse
the chase, but fetch and compare the rows again: 0.25 s.

**This does not help a large network or a large peer.** One such cycle among 800 peers marks them all, and fetching their tables would slow every query. So the
chase stops at 16 peers and 20,000 rows a table, and remembers an origin that failed.

A search that has met a recursion used to go on until its deadline, and so was not cached. It now gets 100,000 more steps for each
peer. On 24 limited rings that cut the timeouts from 14 of 174 limited plans to 7 of 201, and their mean CPU time from 587 to 435 ms. With 20,000 steps it was 393 ms.

One ring exposed a goal of 605 parts, which its peer refused. A conversion of two optional cells multiplies their groups when the goal is
assembled, after the search has checked its size. Such a goal is now split at its largest group.

## Code rows and the deadline

- Seed 223265 of `RandomNetworkTest` lost a row while a peer was down. Mappings also wrote to its code table, so a network-scoped join read that table as a root
  goal of its own, from the peer. The goal matcher now adds the layout's code rows to such a goal. Those rows name that peer in `sources` only where no other row joins them.
- Seed 301996 was the oracle's fault: with no covered peer, it still started a path at each network-scoped mapping. Seed 333446 did not fail again, with five planning timeouts.
- Seed 333838 spent 33 s in one unfolding with huge terms, on a deadline of 0.4 s. The work meter now reads the clock every 128 steps, and throws, so no
  memo gets a result. The worst CPU time was then 0.28 s. Returning "incomplete" instead would have needed a check at every memo.
- The oracle hung on joins that try many rows and yield few. It now counts the tries, and calls such an answer not final.

## What remains

No single change covers these three kinds, and none gives a wrong row.

| Kind | Why it stays |
| --- | --- |
| 17 of 2,987 finite networks are refused | Most fill a template with one text twice. That needs [languages for each variable](finite-cycles.md#regular-languages-for-the-rest), which would help neither other kind. |
| Ring 7310261 of `CycleEnumerationTest` lists five peers as `rewriting_limit` | The chase does not cover them, and a search of 20 s finds no recursion. The cause has not been traced. |
| Seeds 7312275 and 7700343 of `RandomNetworkTest` have sound partial answers | Their recursive, network-scoped cycles reach the row limit, and the answer says so. |
