# The planner

This is the search over whole goals, last in 147c370. [factor-planner.md](factor-planner.md) replaced it.

## Problem

A query must be rewritten through 3,200 mappings with cycles, for 800 peers, and a tenth of all queries have a shape
that no cache has seen. The targets were 100 ms for such a shape (goal 25 ms) and 5 ms for a repair after an edit.

## Literature

Only abstracts and opening paragraphs were available, so these notes claim no more than those say.

| Source | What it says | What we do |
| --- | --- | --- |
| Halevy, Ives, Suciu, Tatarinov, "Schema Mediation in Peer Data Management Systems" | One reformulation algorithm covers global-as-view and local-as-view mappings. | Our rules are Skolemized and have one head atom, so plain unfolding with unification of keys suffices. |
| Tatarinov, Halevy, abstract on reformulation in peer data management (sciweavers.org/node/50211) | Following paths naively is very inefficient. They prune paths, minimize as they go, and study the search order. | The same three levers. |
| Madhavan, Halevy, "Composing Mappings Among Data Sources" | Composing two simple mappings can need infinitely many formulas. | We unfold the query step by step and never compose mappings. |
| Sherkhonov, Marx, IPL 120 (2017) | Containment of conjunctive queries is NP-complete, and harder with comparisons. | One homomorphism plus inclusion of domains. That is sound and incomplete: a miss costs an extra goal, never a row. |
| Letelier, Pérez, Pichler, Skritek, PODS 2012 | Pattern trees capture well-designed `OPTIONAL` patterns. | A goal with optional groups is, in our reading, a pattern tree of depth one with alternatives. |

## Design

- A query is a rule that reads the union of all paths. It goes through the same unfolder and splitter as a
  network-scoped mapping, so there is one implementation of `LEFT JOIN`, `OR` and `UNION`.
- Compared values leave the goal and become filters, so one plan serves all parameters. A literal that the peer's
  mappings mention, such as a role code, stays, because it selects rules.
- Containment is tested before minimization. About 70% of the rewritings are pruned, and never pay for the second.
- Each step is memoized on its goal, and goals are shared between plans. A repair is the same search, replayed. There is
  no second algorithm that could disagree with the first.
- Primary keys are applied last, to the goals that run on stored rows. That collapses the self-joins that keys from
  `l.id` cause, and leaves 1.2 to 1.3 goals in a subquery where the search kept 2.5 at a peer.

## Search order

800 peers, ten by-person plans, one run each on a busy machine. "Bonus" is how many hops a goal may run ahead for each
time that an ancestor proved more general than another goal.

| Bonus | Rewritings | Kept | Hops a path |
| --- | --- | --- | --- |
| 0 (breadth first; chosen) | 6,663 | 2,019 | 5.6 |
| 2 | 6,301 | 1,815 | 8.2 |
| 4 | 7,762 | 2,200 | 13.3 |
| 100 | 8,492 | 2,391 | 16.7 |

The wrong guess was that chasing the most general goal would flood the network once. Each small gain restarted the flood
from a distant peer, and the coverage list grew to 310 to 445 KB. Fewest lost columns, then fewest filters, then fewest
hops is as good and gives paths that people can read.

A second containment test, with one homomorphism for each combination of alternatives, saved 0 to 2% of the rewritings.
It was removed; commit 439df96 has it.

## Speed

Never-seen shapes at 800 peers. These are single runs, and the first two shared the machine with other work.

| Version | Median | Where the time went |
| --- | --- | --- |
| Records and immutable lists, depth first (439df96) | 410 ms | 9,000 rewritings |
| Breadth first (1ff2e29) | 200 to 250 ms | 17 KB allocated for each rewriting; interface calls on three list classes |
| Arrays, reused buffers, retraction instead of a full homomorphism in minimization (adba949) | 78 ms, on an idle machine | Iterators and streams still took 17% |
| No iterators or streams in the inner loops (c4a6d5e) | 75 ms | Flat: unfolding 41%, containment 23%, subqueries 18% |

The last step is within the noise. With C1 alone the median is 152 ms.

The roofline is about 3,200 rewritings, one for each mapping, at perhaps 3 µs: 10 ms. We make 7,000 at 11 µs. The extra
rewritings are real: a key from `l.id` splits a letter into self-joined atoms, each split is strictly more general, and
derived rows need not respect the key.

## Considered and not built

- **One wide plan for each asker, projected to each shape.** It would make most new shapes free. But the wide goal has to
  be guessed from foreign keys, its plan keeps a goal for each combination of lost columns, and multi-valued fields
  multiply its rows. It was built later, with the widening learned from the asker's own queries:
  see [wide-plans.md](wide-plans.md).
- **Adopting a hub's finished plan** when a search reaches the same goal there. It helps only repeated shapes, and makes
  every path run through the hub.
- **Inferring that a key holds for derived rows.** One attribute table anywhere in the cyclic component breaks it for all.

## Limits

Counting rewritings did not bound time: on 17 of 1,000 random networks a single step ran for seconds. The budget now
counts the elementary steps of unfolding and homomorphism search, and a goal of more than 400 parts ends as
`rewriting_limit` before it is minimized.

A limit of 256 goals at a peer was tried and removed, because one test network closes at 711.

Self-joins on shared columns signal growth, but natural keys cause two or three that vanish a step later. About 2% of
new shapes were wrongly limited until the limit counted a peer's shared columns that hold keys.
