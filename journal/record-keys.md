# Record keys

## Problem

Release 0.1.0 grouped every key by value. On networks written independently of `peerquery generate`, with members keyed by
shelfmark or authority number, a rule for each role, and full rules beside fallback rules, that failed in two ways.

- **Plans did not finish.** 58 of 60 plans at 800 peers ended as `rewriting_limit`, and 44 of 60 without any natural key.
  Derived rows need not respect a key, so each atom unfolded into its own copy of a rule body (65 atoms after eight hops),
  and joins on an id and on a shelfmark alternated forever.
- **Rows were crossed.** One empty member keyed by shelfmark added 46,536 rows that no catalog records to an answer of 8,556
  real letters. They followed from the old definition of an answer, which was wrong.

The figures of the next three sections are single runs of throwaway prototypes on a busy machine.

## Chosen: compile keys to records

Each mapping is compiled, by itself, into ordinary rules over layouts with hidden columns. Unfolding, containment and the
chase stay as they are. [docs/mappings.md](../docs/mappings.md#keys) has the four clauses.

| Limited plans of 60 | 24 peers | 800 | 800 without natural keys |
| --- | --- | --- | --- |
| 0.1.0 | 43 | 58 | 44 |
| Clause 1 alone | 17 | 56 | 0 |
| Clauses 2 and 3 alone | 1 | 39 | 44 |
| **All clauses** | **0** | **0** | **0** |
| Median ms for a plan, before and after | 356, 8 | 727, 138 | 262, 105 |

Crossed rows fell to 0, no true row went missing, and 2,304 of 2,304 answers equalled an independent oracle. Four simpler
wordings of the clauses each failed 2 to 5 cases.

What it loses: behind a flat layout, a letter with two senders is two letters. A later mapping no longer reunites two partial
rows with one id. A sheet with one row for each party falls apart unless its mapping says `SET KEYS BY VALUE`, which is why
`ambiguous_key` is a refusal. [Three further kinds of mapping](bugs/accepted-mappings-cross-rows.md) needed later fixes.

## Rejected

| Option | Result |
| --- | --- |
| Shortest paths only | 20% of the true rows vanish or lose cells. |
| Natural-key members relay nothing | 15% do. |
| Paths never revisit a peer | Still crosses rows. |
| Clause 2 without its conditions | Loses attribute-value sources, self-joins, and two letters joined through one person. |
| Each alone: removing subsumed rules, merging fallback rules, pruning atom by atom, small goals first | 14 or 15 of 18 plans stay limited. |
| Limits 100 times larger | Helps only without natural keys. |
| Chasing goals with dependencies that each origin checks on its data | Closes 107 of 108 plans, but one whole-row key voids it for the whole cycle, and 22% of answers on dirty data are partial. |
| Unchanged semantics: a widened upper bound, a merged lower bound, and probes for the difference | Closes 144 of 144 plans, but takes 0.3 to 1.3 s for one, needs nine steps, and keeps the crossed rows. |

## Record keys are not enough

Of 12,480 plans on 2,820 enumerated cycles of two and three peers, 1,029 stayed limited with record keys. Unifying equal
parts of texts and one-to-one `CASE` left 793. Prefix pruning and clause 1 for `MAKE_KEY('party', l.id, 'sender')` left 621,
all with an attribute-value member. Closing those is the planner's work.

## The compiled form

| Question | Choice | Rejected |
| --- | --- | --- |
| Which columns get a hidden key? | Every shared column, if the layout has a natural key. A mapping can link any of them, and the extended layout then depends on the layout alone. | Only linked columns: the layout would change with each incoming mapping. |
| How does a join know that two columns are linked? | `KeyLinks` of the previous mapping is an input of the compilation. | Always comparing hidden keys loses the rows of a mapping that fills two columns from different tables. |
| Clause 3 gives a key up to eight variants. | The parent rule is expanded, and other rules get a choice for each key. | Expanding all rules: a letter with four lookups would be 4,096 rules. |
| Defaults | A hidden copy of the column, which only comparisons with literals read | A marker value for "unlisted", which every function and join would have to know |
| Clause 1 with further arguments | The key keeps the arguments that differ between its uses. | The whole row alone makes `MAKE_KEY('party', l.id, 'sender')` equal to the addressee's key, and crosses their rows (`key_primary_key_and_role`). |

`peer_scoped` has to work on the union of all paths, whose last mappings link different columns. Within a key and its foreign
keys, the hidden keys decide. For a join with another column, passing each path's `KeyLinks` into the query would have split every
plan by incoming mapping. Instead the join is a disjunction: equal hidden keys, which holds if the mapping linked the columns, or
equal path-local keys of the value, which a linked column lacks. A column has [one such key for each scoped key](bugs/peer-scoped-joins.md).

The reference evaluator shares the compiler with the planner, so it was compared with a separate Python evaluator that applies the
clauses directly. They agreed on all 898 random networks that the latter finished, of 900: 300 letter networks with natural keys,
code tables and defaults, 200 unstructured ones, and 400 of those with random `records`, `references` and `defaults`. That evaluator
has no `peer_scoped`, which three case files cover, and it crosses the rows of `key_primary_key_and_role`.

## Naming the mappings that change

`network check` reports clauses 2 and 3 always. Clause 1 changes rows only if two derived rows of the source can share a primary
key, so it is reported only if an incoming mapping writes that table with several rules or with a join that its key does not
determine. That still named 1,341 of the 3,200 mappings of a generated network of 800 peers, and four of examples/catalogs, none
of which an upgrade can change. Now only mappings that release 0.1.0 saved are named: their revisions have no version hash. Neither
network has such a finding now.

## The cost of a two-way ring

The target: "letters of 1793" (about 10,000 of 205,000 letters, four SQLite members) takes at most 1.5 times as long on the two-way
ring as on the acyclic network that leads to the asking peer, and is complete within the default timeout. Each figure is the first query
of a fresh cluster. The two clusters ran side by side and were asked in alternating order. The load average was 45 to 97 on 32 cores, so
single times are noisy. The last column is for 1792 and 1794, asked next. All answers in the tables were complete and equal to the oracle's.

examples/catalogs:

| Asked at | Goals: ring, acyclic | Ring, ms | Acyclic, ms | Ratio of medians | Ratio, later queries |
| --- | --- | --- | --- | --- | --- |
| `aspace` | 8, 4 | 2002, 2377, 2976 | 596, 1023, 1175 | **2.3** | **2.4** |
| `atom` | 8, 5 | 1258, 1983, 2952 | 1025, 2368, 3154 | 0.8 | 1.4 |
| `omeka` | 5, 4 | 526, 1084, 1783 | 499, 1071, 2110 | 1.0 | 1.0 |
| `koha` | 7, 5 | 1355, 1369, 1757 | 1061, 1136, 1666 | 1.2 | 1.0 |

An earlier, independent set of 65 rules for the same four systems, without code tables or defaults, and with one index added at `atom`:

| Asked at | Goals: ring, acyclic | Ring, ms | Acyclic, ms | Ratio of medians | Ratio, later queries |
| --- | --- | --- | --- | --- | --- |
| `aspace` | 28, 7 | 1951, 2240, 3146 | 913, 1138, 1682 | **2.0** | **2.6** |
| `atom` | 25, 7 | 1951, 2305, 3090 | 1074, 1105, 1623 | **2.1** | **2.1** |
| `omeka` | 16, 7 | 1269, 2069, 2261 | 1216, 1417, 1759 | 1.5 | 0.9 |
| `koha` | 23, 7 | 1384, 1676, 2255 | 1175, 1552, 1579 | 1.1 | **1.8** |

The ratio is missed where it is bold. Without the added index, the ring is `partial` at all peers but `omeka`, and the acyclic network at
`aspace` and `koha`: SQLite alone takes over 20 s for the range join in `atom`'s view of holders.

- The ring's further goals add no row on this data, but nearly all could on other data. A round trip through `omeka` derives the date
  from its free text, and containment cannot know that this agrees with the stored date. In the example only one is redundant, at `atom`,
  where the test of whole goals would find it and the test of their factors does not.
- Reading `CAST(text AS text)` as the identity took the second set from 57, 54, 16 and 53 goals to 28, 25, 16 and 23.
- Pushing the filter through `SPLIT_PART(x, '/', 1)` took the example's ratio at `aspace` from 2.8 to 2.3, which is within the noise.
  The column has no index, and each goal joins `atom`'s views again.
- Not tried: evaluating the joins that a peer's goals share only once.

### The causes, at the peers

The goals stayed as they are. A trace of the SQL probes showed three faults in how a peer ran them. These are times of one peer's
subquery in process, for the second set of rules without the added index, at load averages of 25 to 130 on 32 cores.

| Cause | Fix | Before, after (ms) |
| --- | --- | --- |
| SQLite looked up each key of the view of holders by reading half the index on `lft`: 25 ms a key, against 0.1 s for the whole view. | A view whose lookup plan has a half-open range on a full index is scanned. | `atom`, acyclic: over 5,000, 400 to 600 |
| That view was then scanned for each block of each goal. | `ScanIndex` keeps an unindexed table's rows for the task, from its second read on. | `atom`, ring: 2,000 to 4,800, about 1,100 |
| A filter with over 64 KB of rows lost to a constant with one row, such as the role `creator`, which every letter refers to. | The filter gets a trial of 1 MB first. | `aspace`, ring: 400 to 1,000, 45 to 70 |

Failed: hiding the view's column in a scalar subquery, `(SELECT id) IN (...)`. It gave the right plan, but 256 keys then took 1 s. That
showed only on a cluster, whose first request has a small row limit and so small blocks.

On running clusters, with the same rules, one run each at a load average near 250. These are the CPU times of all four peers in ms, for the ring and the
acyclic network. The later queries are five others, each for a year, after two that warm the JVMs.

| Asked at | First query | Ratio | Later queries, sum | Ratio |
| --- | --- | --- | --- | --- |
| `aspace` | 8,770, 5,420 | **1.6** | 8,610, 5,660 | **1.52** |
| `atom` | 7,670, 5,040 | **1.52** | 6,890, 3,760 | **1.8** |
| `omeka` | 6,880, 3,730 | **1.8** | 3,800, 3,690 | 1.0 |
| `koha` | 8,560, 4,780 | **1.8** | 6,380, 6,350 | 1.0 |

Of the ring's 28 answers, 26 were complete and equal to the oracle's. Two timed out at `atom`, one of them after 2.4 s of CPU in all. All 28 of the acyclic
network were complete. The ratio is still missed where it is bold: each further goal at `atom` joins six tables again for rows that the first already found.

## Carrying the record

| Question | Choice | Rejected |
| --- | --- | --- |
| Who names a stored row's record? | The peer, as a column after the published ones | A value function of the cells: the planner assumes that a function of NULL is NULL. A digest is not, and a missing parent row is no monotone condition. |
| How do other queries avoid its cost? | A second compiled graph, made on first use | One graph: a lookup row has twice the variants with records. |
| Id, peer and URL | One text, which the three functions parse. `PARSE_TEXT` inverts, so only the owner looks for an id. | A column each |

The planner and the reference evaluator agreed on 800 random networks in which every query without `UNION` selected a record. Not built: turning
a condition on the id into a lookup of the key, and reading only the key's columns.

## Edge cases of the clauses

- Under `BY ROW`, a fallback rule that repeats some cells of another rule does not count as writing different cells, since the two are alternatives.
- If several source tables write one key under `BY ROW`, a table still joins by value if it only refers to the key, writes only its value, extends the record in another table, or has a foreign key to the other.
- The row of a key that is made from a part of a natural key, such as a fonds, may have a label under clause 3 or `BY VALUE`.
- In a composite key, one column stands for the source row.
