# How the benchmark knows the right answers

This is the first design. [hard-generator.md](hard-generator.md) extends it, and lifts what it ruled out.

## Problem

The benchmark checks 400 answers a second from 800 databases of 10 MB or more, for whichever graph version each
answer names, on the machine that also runs the peers. The check must not use the planner, or a planner defect
would confirm itself.

## Options

| Option | Result |
| --- | --- |
| Run the reference evaluator | Not tried at this size. It holds all rows of all paths in memory, and would run again after each edit. |
| Record the answers of a first run | Not built. It finds changes, not errors, and cannot check a shape that was never seen. |
| Mappings without filters or losses, so that the answer is all letters by the person | Not built. Each peer would need one goal, which hides the planner's hard case, and no edit could change an answer. |
| **Compute answers from the seed and from an abstract description of each mapping** | Chosen. |

A letter is a function of the seed, its peer and its number. A Feistel permutation connects these positions with
persons in both directions, so a host writes its databases alone and the checker lists a person's letters without
an index. A mapping is described by one optional filter and one optional lost field. The effect of a path is then a
bit set, and the minimal effects per origin come from a fixed point over the graph (`PathEffects`).

Measured with 800 peers on seeds 1 to 8, one thread of a shared 32-core machine, 6,000 queries each, at 60 letters
per person: 0.14 to 0.30 ms per expected answer, the fixed points and JIT warm-up included. Answers had a mean of 58
to 60 rows from 56 to 57 peers. That was more than the 50 rows intended, so a person now has 53 letters.

The oracle equals the reference evaluator on networks of 4 to 12 peers, for every query kind at every peer, before
and after edits, with and without value functions (`AnswerOracleTest`). It does its own subsumption and ordering.

## What the construction rules out

- **Natural keys are not copied between peers.** If shelfmarks were shared join keys everywhere, a query would join
  the fields of one letter across paths, and each by-person query at such a peer would need several rounds of bind
  joins. Incoming mappings fill these columns with `MAKE_KEY` instead. The cross-peer join has its own query kind.
- **No key is made from a name**, which would be a second identifier on a cycle and make answers `partial`.
- **The name prefix includes the separator** (`'Surname, %'`). A bare prefix does not determine where the surname
  ends, so it is harder to turn into an index range behind a name conversion. The benchmark does not measure that case.

## Edits

Drawing an edit at random is not enough: most links lie on cycles, and another path delivers the same rows. The
generator searches until the oracle shows a changed answer. The search for 22 edits took 0.9 to 3.1 s at 800 peers,
so it runs before the load. In a complete graph of four peers the search found no such edit in 100,000 attempts, so
even the smallest networks now end in a chain.

An answer can name an edit's version before the editor has its acknowledgement. The check of such an answer waits
for the acknowledgement instead of accepting either version.

## Generation speed

100 databases of 10 MB took 5.9 s and 120 CPU-seconds on the shared machine. Sizes came out between 10.0 and 10.6 MB:
a sample of 1,000 letters estimates the row count, and more rows are added until the file is large enough.
One database of 2 GB took 114 s and 94 CPU-seconds with a 256 MB heap. Larger ones were not tried.

## The client's own cost

At 60 peers and 100 queries/s on an overloaded machine, the client used 3.5 ms of CPU per query from its 20th to its
40th second: 1.5 ms for JIT compilation, 1.0 ms to parse and check, 0.6 ms in Netty and 0.4 ms to draw and schedule.

At 800 peers and 400/s on 32 reserved threads it uses 1.9 ms a query, or 0.8 threads. Its pauses count as latency, so
three collectors ran for 30 s each:

| Collector | Pauses | Their sum | Longest | Longest scheduling lag in the last 20 s |
| --- | --- | --- | --- | --- |
| G1, the JVM's default | 8 | 145 ms | 26 ms | 29 ms |
| Serial, young generation 64 MB | 146 | 572 ms | 37 ms | 7 ms |
| **ZGC** | 28 | 8 ms | 1 ms | 8 ms |
