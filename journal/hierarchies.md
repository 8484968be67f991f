# Hierarchies

## Problem

"Everything below this fonds" was a `UNION` of ten self-joins with 3,256 characters. With three levels it returned 749 of 4,341 units, and was `complete`.

## Options

| Option | Outcome |
| --- | --- |
| Recursive goals | Not built. Containment of recursive queries is undecidable, and every operator would need a fixpoint. |
| The coordinator follows parents level by level | Not built. Keys do not leave a member, and a condition on `RECORD_ID` scans. |
| **The member publishes the closure as a table** | Chosen. `WITHIN` is a join on local columns, so the planner, the keys and the reference evaluator are unchanged. |

The layout has no new field: a table `unit_ancestor` whose two columns reference `unit` is the hierarchy. So older members relay it, and a member can publish its own indexed closure.
`WITHIN` is refused in rules, because an older coordinator could not parse them.

The table has no depth. With one, the recursive view would not end on a cycle of parents. The console orders a unit's ancestors by the number of their own.

Inferring the closure from a mapping that copies `parent_id` was rejected: a filter that drops a series cuts the tree, and the source's pairs would still link across it.

## Tests

The case `within_hierarchies` passes three trees with equal keys around a cycle. `ServerHierarchyTest` compares the closure of random parents, with gaps and cycles, on each engine.
`RandomNetworkTest` compares five forms of `WITHIN` with the reference evaluator on random trees, under mappings that filter rows or omit the hierarchy.

## Times

100 members with three real finding aids, and 384 mappings with cycles, on 8 cores of a machine with a load average of 40 to 90. Milliseconds: the first run; the median of five more.

| Query | Rows | HTTP | Command | Console |
| --- | --- | --- | --- | --- |
| Below one fonds of a snapshot member | 1,340 | 341; 79 | 784; 593 | 78; 56 |
| The same at a live member | 1,340 | 170; 95 | 389; 391 | 121; 106 |
| Below that fonds at 33 members | 44,220 | 1,403; 586 | 1,107; 828 | 468; 469 |
| The ancestors of one unit | 2 | 80; 11 | | 32; 32 |

No larger tree was measured.
