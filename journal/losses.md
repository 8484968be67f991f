# Where columns arrive, and what a repair would regain

## Problem

An archivist's 470 records reached her neighbour and no main table behind it, without a warning. An operator could not find the mappings that lose most:
`network check` [plans](reach.md) one asking member in 15 to 31 s at 240 members, and `lost_columns` names no mapping.

## A model without the planner

The planner answers "who reaches this table", and all pairs would take hours at 800 members. Plain reachability between columns is fast, but misses the largest
loss: a filter, three mappings on, on a column that the first did not fill. `FlowModel` therefore follows each member forward, with conditions (this table,
column or code has arrived) that gate the values. Rows with different known codes are separate nodes, or an attribute-value table would mix all columns.
It merges paths and compares no keys. `network reach`, `network losses` and the warning on dropped rows all use it, and none touches a planner.

An arrival is one stored column at one other member. Against the planner's subqueries, at 20 asking members of 200:

| Network | Planner | Only in the model | Only in the planner |
| --- | --- | --- | --- |
| `hard` | 36,424 | 330 | 90 |
| `varied` | 25,845 | 125 | 93 |
| `irregular` | 30,546 | 3,527 | 61 |

The sampled extra ones of `hard` are mostly addressees, which share a table of persons with senders. The sampled missing ones are join columns, equal to a column that arrives.

## Repairs

A gain needs a concrete repair, so there are three: fill an empty column (paired by the opposite mapping or by names), drop a rule's joins and filters, and relay an `ONLY` rule.
Each is in the model behind a switch. A trial sets the switch, propagates, counts, and undoes its changes.

| Repaired by hand, at 200 members | Rank | Stated | The model after the edit | At up to 10 gaining members: model; planner |
| --- | --- | --- | --- | --- |
| `hard`, a filter and a column | 1 | 4,908 | 4,908 | 244; 208 |
| `hard`, two columns | 2 | 2,448 | 2,448 | 126; 85 |
| `hard`, two columns | 3 | 1,481 | 1,481 | 1,481; 1,345 |
| `varied`, `ONLY` | 2 | 2,084 | 2,084 | 124; 126 |
| `irregular`, only the filter of its four repairs | 2 | 14,957 for all four | 5,918 | 346; 533 |

The copy of a year to a date in that last mapping was not confirmed: written without an inverse conversion, it left the planner with unplanned members.

This comparison found two faults. `MAKE_KEY` of an unfilled primary key counted as NULL, although it stands for the row; that invented all listed repairs of `hard` at 800 members.
And a `CASE` of an unknown code let names flow into every attribute. `FlowModelTest` now checks against the reference evaluator that each reported loss is real.

## Cost

CPU seconds of one thread at 800 members, single runs in a new JVM, on a machine with a load average of 60 to 140. Each row includes those above it.

| Step | `varied` | `irregular` | `hard` |
| --- | --- | --- | --- |
| One member at a time, without any trial | 13 | 21 | 36 |
| With trials | | over 400 | |
| 64 members in the bits of each mask | 5 | 8 to 11 for each of 13 groups | 20 for the first group |
| Only a member with a gain opens further gates; like columns share a plane; rules share conditions | 7 | 54 | 113 |
| Trials stop at 24 gaining members, and the best 30 are then counted | 6 | 16 | 23 |
| After the two fixes above | 4 | 18 | 9 |

Nine of ten changes were conditions, which is why members, not columns, are the bits. Counting every mapping takes 1 to 2.5 s at 200 members, so small networks are not estimated.
The coordinator runs one ranking at a time, and keeps the report of the latest version.

No estimate found the true order in `irregular`, where the best gains are 228, 209, 201 and 153 thousand, and many are near 140.

| A column that has gained g of the first n members gains | Finds ranks | 20th listed gain (true: 148 thousand) |
| --- | --- | --- |
| g/n of those that it lacks | 1 | 139 |
| All that it lacks | 2 to 5 | 144 |
| The geometric mean (chosen, since it finds the best) | 1, 2 | 139 |

That choice was made on the network that it is reported on. Not built: columns that need a join to pair, new links, and weights by the number of rows.
