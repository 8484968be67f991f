# Refusing wrong mappings with sample records

## Problem

An answer is the union over all paths, so one swapped column or coarse code list reaches everyone. The round trips with invented
rows could only warn, and flagged 451 of 753 harmful mutants in a prototype's measurement.

## What to do about a wrong mapping

Simulated at 800 peers, for answers of 20 letters. The percentages are for 0.1%, 1% and 5% of the mappings at fault.

| Design | Answers with a wrong row | Letters that lose true cells |
| --- | --- | --- |
| No refusals; or paths that never revisit a peer | 98, 99, 99 | 0, 0, 1 |
| Refusals that the author can override | 71, 89, 91 | 0, 0, 0 |
| The shortest path decides a cell | 32, 81, 97 | 0, 2, 9 |
| Only cells on which all paths agree | 24, 57, 64 | 92, 99, 99 |
| An overridden mapping becomes `ONLY` | 11, 38, 84 | 3, 8, 17 |
| The top suspect is suspended automatically | 0.4, 6, 25 | 0, 2, 5 |
| **No override; suspects are told; half repair, and people suspend the rest** | **0.2, 1, 12** | **0, 1, 4** |

An override fails because the author who closes a cycle is often innocent, and has no other way to save. The simulation had ideal
samples, no key or join faults, and authors who recognize their fault from an example.

The prototype also found the following. Invented values refused all eight correct mappings between four real catalog schemas, so samples are
stored records. Ranking suspects by their share of failing short cycles put the right one first in 70%, tied in 26% and was wrong in 4%, so a
refusal names the whole cycle. As refusals, `undeclared_key` and `blocked_relay` hit 454 and up to 845 of 6,400 correct mappings, so they are
warnings. It refused 657 of 753 harmful mutants, and took at most 1.5 s at 800 peers without fetching samples.

## Options in the product

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| Where a save is checked | On the registry's leader. It has the compiled graph, and checks edits in turn, so two cannot close a cycle together. Other changes wait meanwhile. | On a coordinator: it takes a core from queries, and the leader would have to repeat the search for recursions. |
| How rows are read | Ordinary subqueries, one round trip for each level of joins. They respect snapshots, mirrors and admission. | A message of its own would repeat those rules. Samples in the registry would keep withdrawn rows in its history. |
| How far rows are chased | Five short cycles, then their peers and 12 neighbours, for a fixed count of steps | All paths, as in the prototype: its cost grows with the network. A time limit alone makes the verdict depend on load. |
| Pairs that share a value | Two stored rows that do | An altered copy, as in the prototype, would give one authority number two names, and blame a key made from that number. |
| Refused `defaults` | The layout is not saved. | Suspending the incoming mappings hides the members behind them too, and the next layout would resume them. |

## False refusals on the way

- **Empty parties.** The first version refused 13 of 80 correct mappings of the hard profile, and 8 of 120 of the simple one. A letter without a
  recipient returned with a party row whose person had a key and no value. Rows that hold only a key are now removed first, with the references to them.
- **Duplicates of an authority number.** `ambiguous_key` refused 3 of 120 mappings of an independently written generator, whose party table repeats
  a person's number and name for each letter. Both key modes give the same rows there. Duplicates now count only if they differ in what the parent rule
  writes, where the other rules merely refer to the key. That left 0 of 1,200.
- `undeclared_key` took five language codes for the row numbers of a table with five rows. Without a telling name it now needs ten values.

**Wrong guess:** that comparing single rows finds a missing join condition. Where the wrong row differs only in a key, it maps onto the right one.
For records that share no value, all rows that keys connect are now compared. The simple profile went from 11 of 12 such mutants to 25 of 25, on another seed.

## Measurements

`RefusalBenchmark` gives these. Seed 1 was used for tuning, and seed 7 only for this table. Generated networks have 100 peers. A mutant counts as harmful
if the reference evaluator finds any row that the correct mapping does not make.

| Network | Harmful mutants refused |
| --- | --- |
| Hard profile | 95 of 101 |
| Simple profile | 161 of 166 |
| Independent generator | 140 of 166 |
| All generated | 396 of 433, or 91% |
| `examples/catalogs` | 74 of 89 |
| `examples/demo`, in which 5 of 8 mappings are on no cycle | 13 of 29 |

Of the 37 generated misses, 11 are a wrong key column, 10 a missing filter and 9 a missing join condition.
Most of those that were read, on seed 1, add only true person rows that nothing links to, or sit in an `ONLY` rule. No contradiction shows either.

| Correct mappings, each checked as new | Refused | Time |
| --- | --- | --- |
| Independent generator, 800 peers, samples alone | 0 of 800 | CPU: median 79 ms, at most 339 ms |
| Hard profile, 100 peers, samples alone | 0 of 200 | CPU: median 237 ms, at most 1.2 s |
| Hard profile, 800 peers, the whole verdict, rows in memory | 0 of 100 | Wall: median 0.7 s; 2.6 s as a process's first, and then at most 1.8 s |
| Seed 7: hard, simple, independent and extreme, the whole verdict | 0 of 490 | Wall: medians 0.1 to 1.2 s, at most 1.8 s |
| Hard profile, 10 running peers, `PUT` | 0 of 20 | Wall: median 0.6 s; 1.6 s as the first |

These are single runs on a machine with several times more busy threads than cores. On 800 running peers of the hard profile, at 10 queries a second, eleven saves took 0.48 to 0.81 s, and the first, 15 s after a cold start, 2.33 s.

## Sample sizes

The check reads published rows with ordinary subqueries. It can miss a mistake beyond these limits, but refuses nothing without an example:

| Limit | Value |
| --- | --- |
| Records of a member | Up to 6 from the first 256 rows of its main table, 1 from each of up to 5 other tables, and 24 variants |
| Cycles | 5 short ones, from up to 16 of their peers; then all paths among those peers and 12 neighbours, for a fixed number of steps |
| Pairs of records | Each record with a copy that shares only codes; for each column, the two sampled rows that agree on it and on the fewest others |
| Combinations of [lookup keys](../docs/mappings.md#how-a-key-joins) in one row | All up to 64; past that, one key varies at a time |
| Rows searched for duplicates of a key | 20,000; for `split_record`, 2,000 |
| Time | 6 s for a save, also of several mappings. `network check` tries the short cycles for at most 10 s. A warning says if that was not enough. |

A variant is a stored record with another listed code. A conflict counts as earlier if the graph had it before the save, in the same column of the same record.
A refusal ranks the mappings by their share of failing short cycles.
