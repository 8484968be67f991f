# On MariaDB and MySQL, a view that a new column made invalid failed the whole layout

- **Found by:** the model that fixed [rebound names on a server](server-view-reads-new-column.md).
- **How it showed:** After one table of a `UNION` of `*` had gained a column, reading the layout failed with "Cannot read the database", for the other tables too.
- **Cause:** The errors for another width and for an ambiguous name have no SQLSTATE of class 42, and so counted as transient.
- **Fix:** They count as errors of the definition, which withhold that view alone.
- **Test:** `ServerViewBindingsTest.viewThatAnAddedColumnMakesInvalidIsWithheldAlone` failed before.
- **Script:** None.
- **Cost:** Not timed.
