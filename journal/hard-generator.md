# A generator that does not share the planner's habits

## Problem

The planner held 400 queries/s on generated networks, and refused 92% of the queries on a network that someone else wrote.
The generator wrote every mapping one way: keys from primary keys, `LEFT JOIN`, no natural keys. The section "What the
construction rules out" of [benchmark-oracle.md](benchmark-oracle.md) lists exactly what other authors then wrote. The new
generator was written from the mapping language alone, without reading the planner that it is meant to test.

All figures are single runs on a 32-core machine with a load average of 15 to 100.

## Design

**Features are drawn independently.** Five layout families became separate draws for the letter's key, the storage of persons,
an attribute-value table, each other field, the declaration of keys, and the spellings. One description of a field's storage
(an optional child table, an optional lookup table, columns) serves rules, queries and the database writer.

**A mapping is its losses plus a style.** `MappingSpec` has all that changes an answer, and is all that the oracle reads.
`MappingStyle` has 16 habits that must change none. The comparison with the reference evaluator therefore also tests that the
key rules treat equivalent wordings alike.

**One generator.** `Profile.SIMPLE` makes the draws of hard features return false. It does not reproduce the old networks or
the old load, so old figures need the old commit.

## The oracle

| Option | Result |
| --- | --- |
| The reference evaluator | A median of 0.5 s for 3 to 8 peers with 8 letters each, and up to 87 s. |
| Propagate a bit for each origin and class of letter forward, once for each version | Not built. A class is the set of known fields with the filter results, and with 11 fields and 7 filters most letters of a peer have their own. |
| **Propagate effects backward from the asker** | Chosen. It extends the old oracle. |

The old effect was a set of filters and a set of lost fields. A fallback rule loses fields only if another is unknown, so an
effect now also has required fields, and a mapping is a union of up to eight effects. Composition is still a bitwise OR, and
containment a subset test. Expanding effects in the order of their bit counts means that none is ever replaced.

At 800 peers, an origin has a mean of 6.8 minimal effects for an asker, and at most 163, over all 640,000 pairs. That is how
many really different ways its letters have to reach a query for all fields.

Three choices keep the oracle this small:

- **A letter with two senders is two letters.** Every query and rule reads one sender at a time, and a name and its identifier
  always share a row.
- **Shelfmark keys are `peer_scoped`,** so a query never joins the copies of a letter from two paths. Authority numbers do join
  across paths, but each has one name, and a path that carries the number carries the name.
- **A target keyed by authority number also gets a `MAKE_KEY` row for each person.** The other design drops unidentified persons.
  Then a copied key would count as an identifier, but a converted one would be NULL, and the effect would depend on the
  spellings along the whole path.

Letters were functions of a permutation. Uneven numbers of letters for persons and peers, and queries by date, need indexes, so
the 420,000 letters that queries can match are now in memory (4 s to build, 217 MB of heap in all). The old oracle had 12.8 million.
Filler letters are still computed on demand, and avoid days 21 to 28 so that a date range alone has a known answer at any size.

CPU time for an answer at 800 peers, with a new version every 12,000 queries and bodies of 120 kB: 0.7 ms to compute, 1.1 ms to
parse, 1.4 ms to check. That is 1.3 cores at 400 queries/s, so checks stay in the run. The old checker compared all pairs of
rows, which 2,000-row answers rule out; `RowIndex` scans the shortest list of rows that share a cell.

## What the comparisons found

| Comparison | Networks | Result |
| --- | --- | --- |
| Reference evaluator, first version | 593, of 3 to 8 peers | One had crossed rows, and one was not final. |
| Reference evaluator, after the fix | 1,126, nearly all of 3 or 4 peers | All equal. |
| A second evaluator in Python, written independently | 120, of 3 or 4 peers | 114 equal, 2 timed out, 4 differ. |

- **The crossed rows followed from the key rules.** The target was keyed by shelfmark and kept all other fields in child tables, so
  the rule for its main table wrote the key alone. That is no parent rule, so the key grouped by value, in spite of `SET KEYS BY
  ROW`, and two letters in one box were mixed. Such layouts now keep the title beside the key. Real authors can still write this.
- **The network that was not final** has a cycle through an attribute-value layout and two with natural keys. The Python
  evaluator reaches a fixpoint with 15 instances at a peer; ours stops at its limit.
- **All four differences** use `MAKE_KEY('party', l.id, 'sender')`. The Python evaluator drops the literal from a key that stands for a
  row, and so merges sender and recipient.
- **The cycle check refused these networks,** which would have failed edits. It did not see that a join to a code table selects one
  attribute. It now does.

## Is it hard enough?

The target was a second for a new query at 800 peers, with the first release's search plus the prototypes of record keys and
prefix pruning. Those have no code tables, defaults or `SET KEYS`, so they got a variant without them, a work budget 40 times
larger, no wide plans, and 10 s for each of 40 queries at different askers.

| Profile | Peers | Median | Limited or refused |
| --- | --- | --- | --- |
| Simple | 800 | 0.19 s | 0 |
| Hard | 24 | over 10 s | 29 |
| Hard | 800 | over 10 s | 38 |

It is far harder than the target, and already at 24 peers, so cycles are the likelier cause than size. That was not traced. Without
`SET KEYS BY ROW` some keys of the variant group by value, which may make it harder than the real network.

## The load

A Pareto exponent of 1.5 for the index of a shape gave 44% never-sent texts in 72,000 queries, and 1.35 gives two fifths. The most
famous person is also the most requested, and so decides the mean answer: 2,400 letters falling with rank to the power 1.25 gave
263 rows. With 2,100, the power 1.7, and a limit on half of the prefix queries, it is 180.

Generating 800 databases of 10 MB took 133 s on four threads, and 455 CPU-seconds.
