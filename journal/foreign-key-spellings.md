# Spellings of foreign keys that no lookup settles

## The problem

A child [reads as its parent spells it](foreign-key-equality.md), by a correlated lookup. That needs an index and a single parent spelling. Six tests
showed `complete` joins that lacked a linked row: [a parent without a usable index](bugs/spellings-without-an-index.md), and
[a parent with several spellings](bugs/parent-with-several-spellings.md). Each earlier fix had recognized one more shape and let the rest pass.

## Options

| Option | Outcome |
| --- | --- |
| Look up without an index | Built earlier and dropped: on 40,000 consistent rows, a join of 500 went from 0.1 s to a timeout at 5 s. |
| The same, only for a small parent | Not built. The parent's growth needs a check after each commit, a large parent needs the next option too, and an export would need a third path. |
| Verify by one join, and withhold the child at the first differing row | Built in 09d2e765, its last commit being b6a4c3fd. It refuses ordinary data: one `STA` under MariaDB's default collation withheld its table. It ran only at a start, a layout refresh and a publish, so a live member was wrong after the next commit. |
| Put the differing pairs into the column's SQL as a `CASE` | Not built. Each statement would grow with the data, the index would lose its ranges, and so the first new spelling would change the layout. |
| **Let the engine list the differing linked texts, and apply them as a map in the peer** | Chosen. The query that verifies also repairs, for a live member and an export alike, whatever the parent's size. |

## The design

`SpellingGroups.hasExactLookup` accepts only the shapes that a lookup provably settles. Every other text key whose comparison can equate different texts gets
a `SpellingResolver`, and no lookup. A member without such a key runs no further SQL.

- **One function.** The linked texts form classes, and each mapped column reads a class in one spelling. A function keeps equal texts equal, so the links that
  already agree need not be listed. In a consistent database the map is empty and one query for each key has run.
- **No extra row.** If the map is not empty, the resolver counts each column's texts and asks the engine which of them each key equates. A class that would join
  unlinked rows, or merge two spellings of a parent, withholds the child.
- **Which spelling.** That of a parent outside the map; else one that references no other spelling, such as a hierarchy's root; else the most frequent. One
  mistyped row thus does not respell a thousand others.
- **Probes.** `ProbePlanner` adds the stored spellings that map into the domain. The column keeps its whole index, and the layout does not change.
- **Commits.** A subquery that reads a mapped column resolves the spellings again, once for each state. So do a filter's build, the check of code rows and an
  export. A difference rebuilds the schema and repeats the subquery. A monitor on the rows that were read, as for
  [primary keys](bugs/key-check-after-each-commit.md), cannot work: the row that a probe misses is the one at fault.
- **Grouping, not joining.** The query unites both tables and groups them by the key, since MariaDB has no hash join by default. A check may outlast its
  subquery's deadline for 30 s if later subqueries can reuse it.

## Measurements and wrong guesses

MariaDB with 40,000 parents without an index and 40,000 children, both `VARCHAR(255)`. Single runs on 32 cores with a load of 60 to 130, so only the ratios count.

| Step | Result |
| --- | --- |
| The first query, in the server's client | 1.9 s for `VARCHAR(255)`, and 0.4 s for `TEXT`. The temporary table's wide key was the cost, not the long text that had been feared. |
| With `SQL_BIG_RESULT`, which sorts | 0.23 s. A sort compares only `max_sort_length` bytes, so only columns that fit get the hint. |
| Joining each differing group back to the rows, to list its spellings | The plan was a nested loop, so a column that is wholly in lower case would take 40,000 × 80,000 comparisons. Now the grouping returns each group's least and greatest spelling, and only groups with a third are joined. |

One lookup with a join, through a live peer, with the final queries:

| State | Seconds |
| --- | --- |
| No commit since the last check | 0.04 to 0.16 |
| After a commit that keeps all spellings equal | 0.8 |
| After a commit with one new spelling | 3.3 |
| After a commit that respells all 40,000 children | 5.2 |

With a second member on the same server, a query without a commit took 0.9 s, as if the check ran again. The cause was not examined.

A new spelling is resolved three times: by the failing check, by the schema's build, and by the repeated subquery. Handing the first result on is untried.

`RandomForeignKeyTest` compares the published join with the engine's, after each of three commits and in a snapshot. Reading the old rules for it showed three
more shapes that lookups had been trusted with: two tables that reference each other, parents under `NOCASE` and `RTRIM`, and a `references` entry between two
collations that MariaDB compares by conversion. No seed failed: 1,500 on SQLite and 150 on each server with the first query, and 300 and 30 with the final ones.

## A lookup that added a row

If a case-sensitive table had `Box` and `BOX`, and both read as their parent's `Box`, each joined the other's children. The property test excused this; without the excuse, 2 of 500 seeds failed.
The guess that a probe of a `NOCASE` index returned the row was wrong: every operator compares the cells again, and `RecordFetchTest` now shows that. The published texts were equal.

| Option | Outcome |
| --- | --- |
| No lookup for such a parent, so that the resolver maps it | Built, and exact on 500 seeds. But the resolver maps texts and not rows, so it withheld a chain of composite keys that the lookups had joined exactly. |
| **Keep the lookup, and search for a child and a parent that read alike without a link** | Chosen. Only a key whose parent is respelled under another collation runs that query, when the resolver runs. It withholds the child only if the join would be wrong. |

No seed failed then: 1,200 on SQLite, and 120 on PostgreSQL and MariaDB.

## What remains

Without a change token, as on MySQL, or with a view, each subquery that reads such a key scans its tables.

## The rules in full

A collation can equate different texts: `STA` and `StA`, or `Bär` and `Bar`. PostgreSQL also equates `24 hours` and `1 day`, and `1.0` and `1` in
`jsonb`, a range, an array or a composite type. A foreign key with such a comparison reads as its parent spells it. That is every text foreign key
in MariaDB and MySQL. If these two cannot compare the collations of a `references` entry, it links only identical text.

If a column has two parents, is in two foreign keys to one table, or is its own ancestor, all connected columns read a value in one spelling.

| Foreign key | How the peer finds the spelling | Cost |
| --- | --- | --- |
| To a unique key. Connected columns also need one collation, and an index that starts with each referenced column (in PostgreSQL, the primary or referenced key). | It looks up each row's parent. | The column's index serves only `=`, `IN` and joins, and only if it has the parent's collation. Under the Unicode collations of MariaDB and MySQL, a search for a value longer than the column scans it. |
| Any other: to a view, to a column that is not unique, or between two collations of MariaDB or MySQL | The database lists the linked texts that differ, and the peer keeps them in memory. | A scan of the linked tables at each start and publish, and for the first subquery that reads the key after a commit. With a view, or without a [change token](../docs/databases.md#caches), each such subquery scans. For large tables, make the parent unique or set `publish: snapshot`. |

With the second method, the child table is withheld if no spelling joins exactly the linked rows:

- The parent spells a referenced value in two ways, as `StA` and `sta`.
- Keys under different collations disagree on whether two spellings are one value.
- The differing spellings exceed an eighth of the heap, at about 400 bytes each.

`status` and the log name the table, an example and the remedy. Queries that need the table list the member as `layout_changed`. It returns some seconds
after you correct the rows, or with the next publish.

The first method withholds a table only if its [parent's lookup would add a row](#a-lookup-that-added-a-row).

An unpublished parent gives its spelling only if it is indexed and several published columns reference it. None of them may have a second parent or lose
its index, and they must be local unless `shared` or `peer_scoped` lists the parent.

### Keys that depend on the rows

A declared primary key ends, until the next restart or schema change, once its rows can read alike:

- An SQLite `DATE` key has values that differ in their time of day.
- A case-sensitive key has `Box` and `BOX`, which both read as their case-insensitive parent spells them.

The peer scans such a key when it starts, and for each snapshot that it publishes. A subquery scans it only if it reads a key with another time or spelling,
once after each commit, and gets `layout_changed` if the key has ended.

Two text keys that differ only in Unicode normal form end the key until the next restart. A subquery or a publish looks up each key that it reads and that is
not in NFC, and a start does so for the first 10,000 rows. That lookup can be a scan for a key that mixes composed and decomposed letters, for more than
a few hundred rows with a composite key, and in a publish of a table without transactions. Such rows count separately, but their keys are equal in joins.

To spare a large table those scans and lookups, list its key in `primary_keys`. Rows with one published key are then one record.
