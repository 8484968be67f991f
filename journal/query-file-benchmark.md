# Benchmarks on networks without an oracle

## Problem

The benchmark knew one generator, because its oracle is part of that generator. An engine tuned on it can learn its habits.
A second, independently written generator (`bench/irregular`) had no checked load run, and the planner's benchmark could
not compare the answers of two builds.

## Options for checking rows

| Option | Result |
| --- | --- |
| An oracle from the generator's world model | Not built. What a record keeps depends on its path through guessed codes, merged roles and composed titles, so the oracle would repeat the rule writer. Each further generator would need its own. |
| The reference evaluator on the whole network | Not tried. The generator came with a figure of 20 s for 16 peers with 20 records each; 800 peers have a million records. |
| The answers of an earlier build | Kept, in `bench-engine --record` and `--compare`. It covers whole answers, but misses a fault that both builds have. |
| The reference evaluator on one member's likely records | Chosen for `bench`. It shares only the parser and the key compiler with the planner, and knows no generator. |

Answers are monotone in the stored rows and in the mappings. So any subset of both gives rows that the answer must hold, and
the heuristics that choose the subsets cannot cause a false alarm. The other direction uses the answer's own claim: a row must
follow from its sources along its listed paths. That tries 3 likely records, then 30, and only then the whole database.

## Numbers

400 answers of the engine at 45783e3f on `irregular` with 800 peers, seed 1, produced in process. The machine was heavily loaded.

| Answers | Audits | Rows required | Rows derived | Violations | CPU |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 193 | 132 | 108 | 0 | 254 s |
| Unless the page is full, a tenth of the members lose their rows | 115 | 78 | 58 | 2 | 148 s |
| 5% of the rows lose a cell | 115 | 72 | 54 | 3 | 149 s |
| 5% of the rows have an altered cell | 115 | 52 | 52 | 2 | 154 s |

So the default of 400 audits finds a fault in some percent of the rows, and will miss a rare one. Rare faults are for `hard`,
whose oracle checks every row, and for the comparison of digests.

## What failed

The first version ran one audit for each core, and kept up to 100 instances at each peer. One chase of 37 rows through 400 mappings
then took 11.6 s and allocated 15 GB. With 31 threads, 200 audits filled a 4 GB heap and had not ended after 500 s. Now the search for missing
rows keeps 12 instances, and each thread gets 500 MB. The two changes were not measured apart.

## The engine before its rewrite

`bench-engine --execute --threads 3` at 45783e3f: thread CPU time of a query from a cold start, without the members' work.
It replaces `PlannerBenchmark`, whose last commit is 45783e3f.

| Network | Queries | Mean | p99 | Rewritings a query |
| --- | --- | --- | --- | --- |
| `hard`, 200 peers | 500 | 117 ms | 1,094 ms | 7,989 |
| `hard`, 800 peers | 150 | 461 ms | 3,844 ms | 42,743 |
| `irregular`, 200 peers | 500 | 81 ms | 1,045 ms | 2,413 |
| `irregular`, 800 peers | 150 | 358 ms | 3,649 ms | 19,077 |
| `extreme`, 200 peers | 500, one of them limited | 349 ms | 4,383 ms | 32,420 |
