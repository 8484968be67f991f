# Foreign keys whose parent has no usable index miss spellings

- **Found by:** models reading the catalog fixes, as leads and as caveat W33.
- **How it showed:** On real processes, with `StA` and `STA` under a case-insensitive collation, these joins were `complete` and lacked a row:

  | Layout | Engines tried |
  | --- | --- |
  | `references` names a column without an index | SQLite, PostgreSQL, MariaDB |
  | `references` names a column of a view on a server | MariaDB |
  | A hierarchy with the key `(num, fonds)`; in PostgreSQL also with an index on `fonds` | SQLite, PostgreSQL, MariaDB |
  | A column has two parents, and their collations differ, or a view replaces one whose column is not unique | SQLite |

- **Cause:** A row reads in its parent's spelling through one lookup, which the peer makes only where an index serves it.
- **Fix:** The engine [lists the differing spellings, and the peer maps them](../foreign-key-spellings.md). Before that, lookups without an index were built, through a materialized derived table for `references`. They gave the right rows for the first three layouts. But on 40,000 rows of one spelling, a join of 500 rows went from about 0.1 s to `partial` at a timeout of 5 s: on SQLite and PostgreSQL, and with `VARCHAR(255)` or `TEXT` on MariaDB and MySQL. A scan of the hierarchy became `partial` on SQLite and PostgreSQL. That would break consistent databases that work today, so it was not kept.
  Two more designs were written as SQL and run in SQLite alone, on 40,000 rows. Both gave the right spelling, and neither was built into the peer:

  | Design | CPU time, before and after | Why not |
  | --- | --- | --- |
  | Look up only a value that `IN (SELECT ...)` does not find with its own spelling | A scan: 0.01 and 0.04 s. 500 lookups: 0.001 and 12 s. | Each statement scans the parent, also in a consistent database. |
  | A hierarchy reads its root's spelling, by a recursive query of at most 64 steps | A scan of a tree: 0.06 and 0.3 s. Of a linked list: 0.06 and 2.7 s. | Consistent hierarchies pay it, and it stays wrong below the bound. |

  A view that replaces a unique parent [is fixed](view-replaces-one-of-two-parents.md).
- **No spelling serves two collations:** Let the case-insensitive parent hold one row `a`, the other parent `StA` and `STA`, and let one child row reference `a` and each of those. The joins require `StA` = first child = `a` = second child = `STA`.
  Equality is transitive, so the first child would also join `STA`, which it does not reference. One published value for each cell cannot give these joins, as with [several spellings](parent-with-several-spellings.md).
  Where the second parent has only one of the two, a spelling exists, but finding that out takes a case-insensitive lookup that its index cannot serve.
- **Test:** In `SqliteKeysTest`, `joinsAParentWithoutAnIndex`, `joinsAHierarchyWhoseTextColumnStartsNoIndex`, `joinsTwoParentsIfAViewReplacesOneWithACompositeKey` and `joinsTwoParentsOfDifferentCollations` were expected to fail before. `RandomForeignKeyTest` covers the family.
- **Script:** `foreign_key_leads.py`, `unindexed_parent_cost.py`, `spelling_prototypes.py`.
- **Cost:** A scan of both tables after each commit. A child that no spelling serves is withheld.

## Leads that are no bug

`Box` and `BOX` in two columns that reference one unpublished row do not join, if `peer.yaml` does not share that parent or one has a second foreign key. Both were reproduced.
No foreign key links those two rows, so they compare by code point. The parent's spelling is unpublished text.

A `UNION` view over MyISAM tables on MySQL was not refused. With up to 900 rows in several spellings, also under an index in another order, scans, lookups and joins were `complete`, and equal at a live and a snapshot member.
