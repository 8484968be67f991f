# LIMIT without shipping whole tables

## Problem

Subsumption comes before `LIMIT`, and a row at one peer can subsume several at another. A peer's first k rows are
therefore not enough, and k rows from each of 800 peers are already 800 times too many.

## The argument

A row and one that subsumes it first differ, in any order of the columns, where the subsumed row is NULL. NULL sorts
last, so the subsuming row is always earlier. Subsumption within a sorted prefix is final, and the first k rows are known
once no peer's next page can start before the k-th. `LIMIT` without `ORDER BY` needs the same guarantee, so it uses the
order over all columns. That costs a sort at each peer where the first column has no index.

## Options

`LIMIT 100 OFFSET 50` on 100 peers with 1,000 rows each, where one peer holds all the first rows
(`QueryExecutorTest`):

| Option | Rows shipped | Rounds |
| --- | --- | --- |
| Fetch everything (computed) | 100,000 | 1 |
| k rows from each peer (computed) | 15,000 | 1 or more |
| 16 rows from each, then pages four times larger from the peers that are behind | 2,432 | 3 |
| **The same, and the peer that is furthest behind gets a page of k** | 2,262 | 2 |

The first guess was that only the one peer with the first rows would be refilled. Nine were, because the 150th candidate
after the first round lies in the tenth peer's page. A refill goes to single peers, so it costs far less than the first
round.

In a join, the component that supplies the leading sort columns is paged and the others are bind-joined to each page:
under 100 of 7,500 rows for `LIMIT 10`. If another component has an indexable filter, it goes first.

On 30 peers with 10 MB each, `ORDER BY sent_on DESC LIMIT 100` over all letters took 35 and 70 ms, and fetching them all
took 4.1 s and hit the row limit. `LIMIT 10 OFFSET 20000` took 1.7 s. These are single runs on 4 shared cores.

## A first column that most peers lack

`SELECT * FROM letter LIMIT 100` usually sorts by a local key. The asker has an index on it, so the guess was that this
query is cheap. But at every other peer that column is NULL, and each scanned its table to sort by the second one.
`explain` listed 117 missing indexes, such as those of role columns, which would not have helped.

NULL sorts last, so a query without a filter now first asks only for rows with a value in that column. A peer whose goal
does not output it replies without SQL. If those rows are too few, the query runs again without the condition. Filtered
queries skip this step: they often have fewer rows than their limit, and would pay for a second round.

On 200 peers, five of them with 2 GB, on 6 shared cores, that query ended as `timeout` after 5.0 s. It is now complete in
0.76 and 0.70 s, including the start of the command, and `explain` lists no index.

## Pages from cached records

A coordinator evaluated every cached record of every member for a page: 4,300 for a title word at 800 members. It now keeps the first rows of the members so far, a quarter more than the page needs.
For a later member it computes only each record's sort value, and evaluates those up to the last kept row. The result names the first value that it has left out, its *cutoff*.
The merge asks for more only if that value can still enter the page, so a bound that is too tight costs a round and never a row.

Each query of `irregular` ran twice more with a full cache, with and without the bound in alternating order. The figures are means of 2,000 queries, on a loaded machine.

| | Records evaluated | Thread CPU, ms | The same for title words |
| --- | --- | --- | --- |
| No bound | 885 | 10.1 to 10.3 | 4,344; 30.6 to 31.6 |
| Stop after the first row beyond the bound | 632 | 9.2 | 2,820; 24.4 |
| **Cutoff** | 340 | 7.5 | 1,383; 17.6 |

The second row needed no change to the merge, since that row is an ordinary cursor. But a member whose dates are lost or whose records fail a guard has no such row, and was evaluated in full.
The rest is flat: about 45 µs for each candidate, mostly waiting for memory. The bound saves no request.

## Not covered

Rows derived by network-scoped mappings are computed in full. A cross product pages one side and fetches the other in
full, so it can end in `row_limit` despite a small `LIMIT`.

A page whose leading column has no index scans the table. At a peer with 39 GB, `SELECT * FROM letter LIMIT 100` ended as
`timeout` after reading 0.9 GB. Returning any 100 rows would avoid that, but could return a row that another subsumes.
`explain` names the index.
