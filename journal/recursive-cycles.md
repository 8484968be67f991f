# Refusing recursive cycles

## Problem

A cycle that joins records on two identifiers in turn defines a transitive closure. No finite union of goals expresses it, so
each query that follows it is partial. The earlier warning `second_identifier` was a heuristic on column flows: it had no
evidence and refused nothing. A refusal needs data, because the planner also fails to close some finite cycles.

All figures are single runs on a machine with two to three times more busy threads than cores.

## Options

The test set is the 23 networks of seeds 0 to 159 of `CycleEnumeration` that had a limited plan.

| Evidence | Networks with data |
| --- | --- |
| Freeze the goal of the fourth round, and chase it | 2, with 108 and 150 rows |
| Also chains of records, 12 at each peer of the cycle | 7, with 24 to 106 rows |
| 48 chains, and a chase that stops at the first round without a new row | 7 in 4 s, and 3 more of the 6 that were given 8 s |

**Wrong guess:** that a late goal freezes into a few rows. Each round multiplies a goal by the rules' side conditions (every
letter needs a sender and a recipient, each with all attributes), and the unfolding reaches its limits in the second round. Letting the
probe continue with partial unfoldings turned 15 of the 23 into timeouts. Frozen goals remain the first attempt, since they
give the smallest example and also cover a rule that joins a table to itself.

**Chains** stay linear. The goal is folded into one complete record, which is copied 12 times. Each cell is shared either by
records 0 and 1, 2 and 3, or by 1 and 2, 3 and 4, or by none. Two identifiers land in different phases for a fair share of the
random choices. Finite cycles added rows in rounds 1 and 2 (one only in round 2), so a refusal needs new rows in rounds 2, 3 and 4.

The first chase unrolled the path into a graph for the reference evaluator, and compiled each copy of a mapping again.
`PathChase` compiles once and stops early.

## Where to search

The queries are the bodies of the cycle's own rules, which name exactly the joins that matter. They run on small subgraphs,
so the cost does not grow with the network. Of 20 mappings of a generated network of 800 peers, none was refused; the
search took 0.26 to 1.3 s, and 1.6 s as a process's first. Of 25 of an independently written network of 200 peers, none was refused, in
0.05 to 1.25 s. At 800 peers `network check` does not finish its subgraphs in 10 s, so it starts with mappings that group by value.

## Closing more finite cycles

- `FORMAT_TEXT` of two parsed parts that cannot contain its separator has a value whenever both have one. That normal form
  cut the rewritings of five queries at 200 peers from 32,912 to 30,877 each, together with the shorter probe. It closed none of the 23.
- The homomorphism search reached its work limit up to 2,284 times in one network, because a failure in one branch retried all
  others. Backjumping cut that to 0 there, and moved the first limited query of three of 11 networks to a later one. It completed none.
- A work limit 40 times higher and more rounds completed none of the 11 either.

## What remains

Seeds 0 to 599, planned without the reference evaluator, with 8 s for the search:

| | Networks | No limited plan | Limited, with data | Limited, without data |
| --- | --- | --- | --- | --- |
| Pairs, features and triples | 300 | 293 | 1 | 6 |
| Rings | 300 | 226 | 25 | 49 |

Of the 26 with data, 19 were found within the 1.2 s of a save. The six enumerated networks without data all have an attribute-value member whose
person key groups by value. In the one that was traced, each attribute can come from the sender's or the recipient's rule, so a goal with k
attributes has 2^k unfoldings, none of which contains another. No containment test helps there. They need goals with shared
unions (nonrecursive Datalog), or an origin that chases its own rows through the cycle. The second is now [built](chase-fallback.md). Some of the rings without data
may be recursions that the chains miss.

## More evidence

Of 312 enumerated networks with a limited plan, 41 had data within 2.5 s. **Wrong guess:** that the others were finite. Many differed from a refused
one only in a value function or a second role. Two causes hid their data:

- The frozen goal of the fourth round had more than 40 atoms, and was never tried.
- Folding a goal at an attribute-value peer merges letters with persons, so its chains broke a key. At the other peer, the primary key on the identifier forbade the chain.

A chain may now break natural keys. It is moved along the cycle, with a number for each key, to the first peer that can store it.

| Change, alone; 28 networks without data whose plans were all limited; 4 s each | With data |
| --- | --- |
| None | 0 |
| Frozen goals of up to 150 atoms | 7 |
| Chains that break natural keys | 7 |
| 32 records and 30,000 rows | 1, not kept |

With the first two, 87 of the 312 have data. On 21 of the rest, ten times the row limit found 4 more, and 8 records, 600 atoms or 200 chains
found none. With two roles, the rounds multiply rows until the limit. None of those was kept, since a save has 1.2 s.

## Two wrong answers that the random test found

Seed 51093 lacked rows in a `complete` answer, with the earlier planner code too. One mapping made a natural key from `price` in
one rule and from `3 / price` in another. Stored rows meet there by value, but the planner read them with the rules for
derived rows, which also compare hidden keys. A mapping whose key mixes functions now gets the edge for stored rows that `ONLY` rules have.

Seed 91468 lacked a row too. `NullTests` removed the test for NULL of a filtered column, since a rule with a literal subsumed the
padded rows. The next `LEFT JOIN` made that column optional, and the goal was dropped after it had superseded the right one.
`ConversionLifter` now restores the test of each strict slot. The random test's planning timeout of 100 ms hid this fault in a new process.

## The cost of a cycle that does not close

`RecursiveCycleCostTest` adds one recursive cycle to a generated network. At 200 peers, eight queries made 326,738 rewritings with
it and 326,298 without. Their searches took 20.3 s and then 4.8 s with it, and 25.3 s and then 10.7 s without, under a falling load.

## The order of the search

A save searches for 1.2 s: first the shortest cycle through the mapping, then the shortest through a third peer, then all
mappings among up to ten more peers around them. `network check` searches the same cycles for every mapping, smallest
first, for a third of its timeout and at most 10 s. It thus also reports the cycles that `cluster up` or an earlier release
loaded. The evidence is a set of invented rows from which the fourth round makes a row that no earlier round makes.
