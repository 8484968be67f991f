# Indexes of converted values

## Problem

On [`varied`](fourth-network.md), filters on dates were 13% of the requests and two thirds of the members' evaluation time. A conversion without a preimage scanned the table, up to three times
on different threads. Each hand-written preimage had fixed one conversion, and the next network would bring others.

## Options

| Option | Outcome |
| --- | --- |
| More preimages | Rejected: `04.03.1780/1795` shows that some conversions have none that an index serves. |
| An SQLite index on each conversion, in the snapshot's file | Rejected on paper. The conversions depend on the askers, so a publish does not know them, and mirrors' files would differ. Live members would get nothing. |
| One index of "the period that the cell denotes" | Rejected on paper: only the mapping says how to read `04.03.1790`, and it would serve neither a sort nor `LIKE`. |
| A code for each row and column, as in a column store | Not built. It would let two indexes test one row, but needs dense row ids. Indexing the tuple of both columns does the same. |
| **The distinct tuples of the stored columns with their row ids, and for each conversion the order of the tuples** | Chosen. The scan and the row ids are shared by all conversions. A new one costs one evaluation for each distinct tuple. |

A search intersects one bit set of tuples for each filter, so it knows its exact row count before it reads a row. A page reads the tuples in the order of its sort key.
A constant of the goal, such as an attribute's code, restricts the indexed rows, so an attribute-value table does not index its titles as dates.

The indexes are not carried over a publish or a commit. They are built again by the first search, whose build may outlast its deadline.

## Measurements

The 22,380 requests that a cluster of 48 `varied` peers (seed 3) had sent were replayed on their snapshots, in one JVM with C1 only. Old and new ran at the same time on 8 shared cores, and all results were equal.

| CPU µs for a request | Requests | 79932dea | With the indexes |
| --- | --- | --- | --- |
| A range or period, first round with all builds | 2,758 | 10,551 | 1,517 |
| The same, second round | 2,758 | 8,616 | 687 |
| A value | 13,017 | 192 | 186 |
| A word | 5,977 | 748 | 758 |
