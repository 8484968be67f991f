# A `*` that is read by position published a new column

- **Found by:** a model testing the fix for [rebound names](view-name-binds-to-another-column.md).
- **How it showed:** `SELECT * FROM a UNION ALL SELECT * FROM b` published `note`. After `b` had gained `donor` and lost `remark`, other members read `b.donor` as `note`. So they did after a rebuild of `b` with `donor` in the middle, and through `WITH c(t, r) AS (SELECT * FROM b)`.
- **Cause:** `ViewBindings` compared the bindings of names, with each column at a fixed position.
- **Fix:** A source is read by position if one more column in it makes the view invalid. If a column of such a source has moved, the view is withheld, unless all of them still match and give the view its names. The comparison now also ignores `INDEXED BY`, with which it missed a rebound alias and withheld views needlessly.
- **See also:** [Views on a database server](server-view-reads-new-column.md).
- **Test:** `AcceptanceTest.wildcardThatIsReadByPositionGivesNoAcceptedNameToAnotherColumn` and `indexHintDoesNotChangeWhatIsWithheld` failed before.
- **Script:** `view_leaks.py`.
- **Cost:** Renaming a column in only one table of such a view withholds the whole view until `peer accept-layout`. Not timed.
