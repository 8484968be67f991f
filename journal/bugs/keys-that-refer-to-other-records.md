# Keys that refer to other records

The [redesign of record identity](../record-identity.md) lost rows in `complete` answers that 597893b4 had. Its property tests
only check that a record keeps its own parts, so none had a key that must meet *another* record. The bugs were found by saving
the same mappings on both releases, and comparing each answer with the stored data. 400 random lossless chains showed no fault.

| Mapping | Fault | Rule now | Case |
| --- | --- | --- | --- |
| `parent` is `SPLIT_PART(code, '.', 1)` or `REPLACE(code, ...)` of a relayed key | The reference had the child's hidden key, so it never met the parent. 18 of 200 combinations of source, function and target lost rows; 597893b4 lost rows in 16, of which 3 were the same. | A use looks its record up by value if it takes a part of what another use spells whole, or is a reference beside its row's own key with another value. | `key_of_a_parent_record` |
| A fonds from a part of a relayed key, with a label or from two rules | Each letter had its own fonds, even under `BY VALUE FOR`. | A part stands for its value if each use is beside the whole key, or is a parent row under clause 3 or `BY VALUE`. | `key_of_a_fonds_from_a_part` |
| `BY ROW`, with a transcript or a biography from a second source table | Each table got its own label, so the join was empty. | Tables stay apart only if each writes records to one target table, or each splits its rows. | `key_by_row_joins_other_tables` |

A lookup by value alone would cross two top-level letters with one shelfmark, since each names itself as its parent. So the lookup
compares hidden keys where the found key equals the row's own. The first fix missed network scope, where every lookup compared them.

Letting `BY VALUE` alone make each part stand for its value was rejected unbuilt. It would cross relayed letters whose shelfmark is split
into a composite key, and the remaining rules of a broken mapping get that setting implicitly.
