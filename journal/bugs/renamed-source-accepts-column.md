# Renaming a view's source table published a withheld column

- **Found by:** a model reading the fixes for views, as a lead.
- **How it showed:** `note` of a view over `person JOIN loan` was withheld since `person` had gained a `note`. After `ALTER TABLE person RENAME TO author`, it gave `author.note`.
- **Cause:** A source without a record counted as unchanged.
- **Fix:** It gets the record of a former source, over half of whose columns it has. After an edit of the view's SQL, that source must have left the database.
- **Test:** `AcceptanceTest.renamedSourceTableKeepsAReboundColumnWithheld` failed before.
- **Script:** `views_check.py`.
- **Cost:** Not timed.
