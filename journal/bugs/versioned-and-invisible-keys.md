# System versioning and INVISIBLE hid a key

- **Found by:** a model testing database servers.
- **How it showed:** The primary key of a versioned MariaDB table was shared, and its record ids had a timestamp. A join on an `INVISIBLE` primary key was refused as an unknown column.
- **Cause:** The server appends the row's end to each unique key. The columns came from `SELECT *`.
- **Fix:** Keys and indexes omit the `ROW END` column. An invisible column is published if it is part of a primary or foreign key, which includes MySQL's `my_row_id`. Publishing all invisible columns would expose some that an owner meant to hide.
- **Tests:** In `ServerViewTest`: `systemVersioningExtendsNoKey`, `invisibleColumnIsPublishedOnlyAsPartOfAKey` and `generatedInvisibleKeyIsThePrimaryKeyAlthoughTheServerHidesIt`.
- **Cost:** A versioned table's key changes from shared to local, which breaks a rule that copies it.
