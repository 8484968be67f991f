# What changes a layout

## New columns

After `ALTER TABLE person ADD private_note`, every member could read the column 8 s later.

| Option | Outcome |
| --- | --- |
| List all columns in `peer.yaml` | Not built: every existing file would need an edit. |
| Publish at most the layout that the registry has | Not enough: a reload that drops and creates a table would unpublish it for good, and a peer could not start without the voters. |
| **A set of accepted names in the state directory, which only grows** | Chosen. The registry's layout seeds it when the file is missing. |

The seed matters for an upgrade. Accepting what the database has at the first start would publish a column that was added
while the peer was stopped. Checked with a cluster of the previous release: such a column and a new table stayed unpublished,
and the peer saved its layout again with the new declarations.

A view's new column counts as named if the view's SQL has changed and has that word. Accepting all columns of a changed
view would publish a hidden one when only the `WHERE` of a `SELECT *` is edited.

The first version did not write the file when the seed needed no addition. A test that deleted the file found that.

## Code rows

A plan contains code rows as constants, so its subquery need not read the code table at all. Renumbering a code and its uses in
one transaction would then give the addressees as senders.

| Option | Outcome |
| --- | --- |
| Poll, as for the schema | Not built: wrong answers until the next poll. |
| Check the code tables that a subquery reads | Not built: it may read none. |
| **Compare all code rows in each snapshot** | Chosen. They are in the fingerprint, so an old plan gets `layout_changed`. An unchanged SQLite file is compared once. |

With one peer each on SQLite, PostgreSQL and MariaDB, and 60 such swaps at each in 25 s, 478 answers were `complete`, 294 were
`partial` with `layout_changed`, and none had a wrong or missing row. The limit of 1,000 rows and 100,000 characters bounds
that read and the registry's growth. It is a judgement, not a measured optimum.

Two things had assumed that a layout changes only with the database's schema: SQLite's prepared statements and cached lookups,
both keyed by table index. Both are now dropped when the layout changes.
