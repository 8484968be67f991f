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
- **Grouping, not joining.** The query unites both tables, groups them by the key, and joins only the groups that differ, since MariaDB has no hash join by default.

MEASURED
