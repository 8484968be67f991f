# Checks on mappings

## Problem

A function on a cycle of columns can make an answer infinite, so such a mapping must be refused when it is saved.
Other mistakes give finite answers that follow from the mappings but mislead. [Refusals](refusals.md) has the checks that refuse those. The check runs on the
registry leader for each save, with 3,200 mappings in the graph.

## Unbounded cycles

| Option | Outcome |
| --- | --- |
| Unify type terms within each strongly connected component | Not built. It is near-linear, but it refuses a column that holds both `gnd:{}` and `viaf:{}`, the `http` to `https` rewrite, and any entity-attribute-value table. Each would need an exception. |
| Enumerate simple cycles | Not built: exponential with 1,600 two-way links. |
| Search over (column, codes of the row, reduced conversion) | Chosen |

The search starts at the flows of the changed mappings. A conversion is a word of steps in which inverse neighbours
cancel, so a sound network has few states. When a path returns to a column in a new state, the closed walk is replayed
twice, which is the rule itself: it must cancel or give NULL the second time. Templates with one placeholder compose as
prefix and suffix replacements, so `'a:' || ('b:' || x)` cancels against `PARSE_TEXT('a:b:{}', ...)`.

Splitting columns by code up front would fail on a rule that copies the code column along with the value: it reads and
writes every code, and merges them again. Carrying the codes in the state handles that.

A test saves 1,500 random networks of three peers, and runs each accepted one on sample values to a fixpoint. All
reached one. How many refused networks were in fact finite was not measured.

## Round trips

These were warnings, until [sample records](refusals.md) replaced them.

| Option | Outcome |
| --- | --- |
| Paths in the column graph | Not built: sender and recipient are both `person.name`, so every normalized layout would look swapped. |
| Plan a query on the cycle and inspect its goals | Not built: it needs a notion of "the same column" that survives self-joins and minimization. |
| Send invented rows around the cycle | Chosen. Each warning has a witness, and shows the value. |

Checking only the way straight back misses a swap that one author made in both directions of a link, so the shortest
other cycle is tried too. The reference evaluator pads every `LEFT JOIN`, which is 2^k rows for k optional tables, so
the probes use its expression evaluator inside loops that pad only when nothing matches.

## Stamped literals

No rule tells "the holder is us" from "this is a letter". Literals in columns named like `kind` or `role`, and those that
vary between rules, are exempt. On a generated network without planted mistakes that left 7 false warnings in 3,200
mappings, on role columns with German names. After link tables were exempted too, 4 were left, although the generator
had also changed in between. The other four kinds of warning gave none.

## Measurements

Generated network, seed 1: 800 peers, 3,200 mappings, a tenth with functions. One run each, on a shared machine under
heavy load, so the two columns compare only roughly.

| What | First version (wall time) | Code filters cached with each mapping (CPU time) |
| --- | --- | --- |
| One save, warm | 84 ms | 58 ms |
| All 3,200 mappings at once, refusal only | 287 ms | 207 ms |
| `network check` | 1.0 s | 1.0 s |
| Warnings of one query | 0.3 µs | 0.3 µs |

The guess that a save would take a few milliseconds was wrong. Names flow through all peers, so the search visits the
whole component: it takes half of the time, and rebuilding the edge list and its components most of the rest. Keeping
the visited states between versions would make a save proportional to the change. That was not built, because the
verdict would then depend on a cache, and queries do not wait for a save.

## Dry run

`mapping check` turns each rule into a mapping that copies its raw inputs to a one-table peer, and dispatches the
planner's subquery for it. The conversions then run on the checking peer, which can therefore tell a NULL input from a
value that a conversion lost. Invalid values already read as NULL in a subquery, so the source counts them in a separate,
bounded scan. Checks run on a coordinator where there is one, to keep the graph out of small heaps.

## A false refusal that depended on the order of saving

One mapping of the four catalogs was accepted at first, but refused as `round_trip` when it was saved in another order. A holder returned to Omeka as a
new, unlinked resource of class 2. It counted as the record's sender, because both have that class and no rule filters on it. A value that a rule on the
path writes as a literal no longer attaches a returned row to the record.
On a generated network of 8 peers, the check refused 60 of 77 harmful mutants both before and after that change.
