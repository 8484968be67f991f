# When a view is still the accepted one

## Problem

Acceptance is by name, but a changed table can make a view read another column under that name. Up to 597893b4 the peer looked for
the harmful forms: it compared SQLite's bytecode and the servers' plans and types under the old and new columns, and parsed wildcards.
Each round of testing by a model found another form; `bugs/` has the write-ups. A random test still leaked in 13 of 3,000 seeds.
Only `accepted-layout.json` had a view's sources, so a lost or restored file leaked too.

## The rule for a change

| Option | Outcome |
| --- | --- |
| More probes | Each fix had left a variant open. |
| Withhold every view whose table changes | Not built: one new column would withdraw `SELECT title FROM letter`. |
| **Withhold unless the text excludes the change** | Chosen: `SourceChanges`. 597893b4 is the last commit with `WildcardSyntax` and the probes. |

It costs availability: about 50 test cases had expected more to stay published. `peer accept-layout VIEW` makes regaining a view cheap, since it
accepts no column. It has its own route, because an older peer would ignore a parameter and accept everything.

One `EXPLAIN` remains. Whether PostgreSQL's `l` or `l.to_jsonb` is a whole row cannot be read from the text without resolving names.

The prototype passed 3,000 seeds, and still had holes that its generator did not draw. Reading it found these:

- A column list of a stored SQLite view, `CREATE VIEW v (n) AS SELECT *`, and PostgreSQL's column aliases after a join in parentheses.
- A qualified name that is no column, such as `t.oid`. A qualified name is now exempt only if some source has kept it.
- `"Note"` beside `note` on PostgreSQL, and a full-text table, which reads all its columns.

The wider generator then found `SELECT a.*, b.r AS p` on SQLite: once `a.p` is dropped, `p` is the alias. An alias is now exempt only without a wildcard.

The prototype also withheld too much. A stored `SELECT * FROM t` counted as its own source, so each new column repeated a name. And the record kept dropped
columns, so they counted as changed for ever, and withheld a view one build after an edit. The record now has the exact columns. What the dropped
names had caught, a name that moves to another table in two steps, is now checked against the view's accepted names.

## Lost and restored records

| Option | Outcome |
| --- | --- |
| Mark the columns that only earlier layouts have | 597893b4. It misses a change after the last save, and a view that no retained layout has. |
| Save a digest of the sources, for views without a record | The prototype. It believes an old record: restore one from before an edit of the view, and the old, harmless SQL excuses the rebound one. |
| Distrust each record that differs from the saved digest | Not built: a snapshot member's record is ahead of its layout until the next publish, so a restart would undo an acceptance. |
| **A revision number beside the digest** | Chosen. The higher number wins. If that is the registry's, only its digest proves the view. |

A wrong guess: keeping the last published digest while a view is withheld, so that undoing the change would bring it back without a record.
`RandomRestoreTest` failed 7 of 100 seeds: a view that was refused for lack of proof returned with the right backup. With 0 as the digest, 2 of 150 failed, where a record had
the saved number and knew more than the member that had saved it. Losing the sources of a withheld view now raises its number too.

A subquery's fingerprint does not show a rebinding, so a member with views answers none until it has read its saved layout.

An upgrade of real processes found that a publish without new rows reuses its snapshot, and committed that file's old revisions. A commit now takes them from the record.

## Upgrades

Voters of 597893b4 drop the field, so the leader saves it only once the minimum release is 1. Recording the release numbers changes each member's
entry, at which a live member sends its layout again. A snapshot member does so with its next publish. A member compares only with what it sent, so nothing loops.
Until then a record is believed, and a lost one withholds all views. A record of 0.2.0 has no sources, and proves the columns that the last saved layout has.

A record of 597893b4 can list columns that were dropped long ago, or in another order. That looks like a change during the upgrade, so a view that
can read positions is withheld once. Believing such a record was not built: it would publish a view that a real drop had rebound.
The prototype could not read that release's `unverified` field. It now withholds the view.
