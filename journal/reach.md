# Showing whose rows arrive

A filter on an unfilled column, or a join to an unfilled table, dropped all members behind a mapping from `complete` answers, and
`network check` found nothing. Its syntactic check saw one mapping at a time, and knew only lookups and local columns.

## One mechanism

The planner already knows who gets a subquery and which columns its goals output. So the report on a table is the plan of a query
for its shared columns, and `explain` reads the same from the plan of the user's query. The query also selects a constant, or a link
table would have no known cell. The syntactic warnings of queries are gone. Those of rules stay, because saving gives no report, and
because they name a blocked rule even where another path brings the rows.

A report has a planner of its own. An unsaved graph has the version of the saved one, and would evict the plans of the queries. That
costs a compilation: 5 s at 800 generated peers, on four cores of a machine with a load average of 85.

There, tables of persons and roles needed more than 5 s each, with 50,000 to 100,000 rewritings. All tables share 20 s:

| Division of the time | Tables fully planned at two peers, of 9 each |
| --- | --- |
| In order, each with half of what is left | 5 and 4 or 5 |
| An equal share first, then the rest for the unfinished ones (chosen) | 5 and 7 |

## Code rows can be newer than the layout

The planner replaces a join to a code table by the rows in the layout. A peer with a subquery notices newer rows by the layout's
fingerprint. But if the layout had no row for `'sender'`, the peer got no subquery, and a commit that added the code with its letters
was missing from `complete` answers until the next version, on SQLite and PostgreSQL alike.

Such a peer now gets the goals with the join left in. Asking every peer that has code tables would be simpler, but would list as covered
those that a mapping really shuts out.
