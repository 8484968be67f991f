# A renamed view that lost most of its columns published an unaccepted one

- **Found by:** the model that fixed [renamed views](renamed-view-accepts-columns.md).
- **How it showed:** `v: SELECT * FROM person JOIN loan` hid a new `person.born`. Its replacement `w: SELECT * FROM person` published it.
- **Cause:** A predecessor had to pass on over half of its columns.
- **Fix:** A deleted `*` view is also the predecessor if it read one of the same tables, and had half of the new view's columns.
- **Test:** `AcceptanceTest.renamedViewThatLosesMostOfItsColumnsAcceptsNoOther` failed before.
- **Script:** None.
- **Cost:** Not timed.
