# One unreadable view failed the whole member

- **Found by:** a model testing the connectors.
- **How it showed:** A materialized view `WITH NO DATA`, or a view without its definer, made each query `database_error`.
- **Cause:** These errors counted as transient.
- **Fix:** They withhold only that view. No failure of a table that is not accepted fails the others.
- **Test:** `ServerViewTest.unreadableViewIsWithheldAloneUntilItIsRepaired` and `lockedTableThatIsNotAcceptedFailsNoOther`.
- **Script:** `connectors/unreadable_unpublished_view_stops_member.py` exits with 0, with and without `--control`.
- **Cost:** None.
