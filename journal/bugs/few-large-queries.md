# A few large answers made other users' answers partial

- **Found by.** A model testing the memory budget. No release has this bug.
- **Symptom.** Beside five users of a 48 MB answer, 327 of 566 answers of 1.2 MB were `partial` with `overloaded`. Beside four slow downloads at the coordinator's member, all 10 were.
- **Cause.** [A query's limit grows with what it holds](query-memory.md), from a third of the pool. That rule is for many competing queries, but it always applied, so a query of over 1 MiB was refused while more than half of the pool was free.
- **Fix.** The rule applies only while more than eight queries hold over 1 MiB of rows each, and for 2 s afterwards.
- **Tried.** Counting only the running dispatches and their bytes left 2 of 206 answers partial. Without the 2 s, 150 users of a 50 MB answer got 4 complete answers instead of 78.
- **Test.** `ResultCollectorTest.unsentAnswersAndFewLargeQueriesLeaveTheRestOfThePoolToASmallerOne` and `smallerQueriesYieldToTheLargestOnlyWhileManyCompete`.
- **Script.** `large_query_makes_medium_queries_partial.py` and `slow_downloads_make_queries_partial.py` exit with 0, and `cached_long_rows_crash_coordinators.py` still does.
- **Cost.** None measured under that overload: 98 complete answers, in one run. Beside more than eight large queries, or once the pool is full, an answer of over 1 MiB can still be `partial`. Of the five users' 32 large answers, 6 were refused or partial, against 0 of 37 in 6a31a825.
