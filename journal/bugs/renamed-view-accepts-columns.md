# Renaming a `SELECT *` view published its unaccepted columns

- **Found by:** a model reading the catalog fixes.
- **How it showed:** `v: SELECT * FROM person` hid a new `person.note`. As `w`, the same SQL published it. So did a new view that replaced the table.
- **Cause:** A name without accepted columns got all that it had.
- **Fix:** `InheritedRestrictions` keeps from a new view's `*` what is unaccepted in a published table that its SQL names, or in its predecessor. That is a view with the same SQL, or a deleted `*` view, over half of whose columns it has.
- **Limits:** The comparison is by name, so another table's column of that name waits for `peer accept-layout` too.
- **Test:** `AcceptanceTest.anotherNameForAViewOrTableAcceptsNoColumn`.
- **Script:** `view_name_is_rebound.py --rename`.
- **Cost:** Not timed.
