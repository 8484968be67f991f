# Foreign keys whose parent has no usable index miss spellings

- **Found by:** models reading the catalog fixes, as leads and as caveat W33.
- **How it showed:** On real processes, with `StA` and `STA` under a case-insensitive collation, these joins were `complete` and lacked a row:

  | Layout | Engines tried |
  | --- | --- |
  | `references` names a column without an index | SQLite, PostgreSQL, MariaDB |
  | `references` names a column of a view on a server | MariaDB |
  | A hierarchy with the key `(num, fonds)`; in PostgreSQL also with an index on `fonds` | SQLite, PostgreSQL, MariaDB |
  | A column has two parents, and a view replaces one or their collations differ | SQLite |

- **Cause:** A row reads in its parent's spelling through one lookup, which the peer makes only where an index serves it.
- **Fix:** **Still open.** Lookups without an index were built, through a materialized derived table for `references`. They gave the right rows for the first three layouts. But on 40,000 rows of one spelling, a join of 500 rows went from about 0.1 s to `partial` at a timeout of 5 s: on SQLite and PostgreSQL, and with `VARCHAR(255)` or `TEXT` on MariaDB and MySQL. A scan of the hierarchy became `partial` on SQLite and PostgreSQL. That would break consistent databases that work today, so it was not kept.
  A view as one of two parents needs the same lookups, and was not tried by itself. For two collations no spelling works: the case-sensitive parent can hold `StA` and `STA`, which must stay distinct, while children with both reference one row of the other. That is the conflict of [several spellings](bug-parent-with-several-spellings.md).
- **Test:** In `SqliteKeysTest`, `joinsAParentWithoutAnIndex`, `joinsAHierarchyWhoseTextColumnStartsNoIndex`, `joinsTwoParentsIfAViewReplacesOne` and `joinsTwoParentsOfDifferentCollations` are expected to fail.
- **Script:** `foreign_key_leads.py`, `unindexed_parent_cost.py`.
- **Cost:** None.

## Leads that are no bug

`Box` and `BOX` in two columns that reference one unpublished row do not join, if `peer.yaml` does not share that parent or one has a second foreign key. Both were reproduced.
No foreign key links those two rows, so they compare by code point. The parent's spelling is unpublished text.

A `UNION` view over MyISAM tables on MySQL was not refused. With up to 900 rows in several spellings, also under an index in another order, scans, lookups and joins were `complete`, and equal at a live and a snapshot member.
