# The composition of large conversions ignored the search's deadline

- **Found by:** `CycleCheckTest.boundsTheSearchOfARecordWithShiftedFields`, which passed its 60 s on an overloaded machine.
- **Cause:** A template with 100 placeholders was substituted 100 times in one step. A proof with a limit of 1 s ran for about 9 s.
- **Tried:** Charging the evaluation meter once for each composition. The test went only from 16 to 11 s.
- **Fix:** Each occurrence of the replaced argument is charged.
- **Test:** The same test, unchanged, takes 6 s.
