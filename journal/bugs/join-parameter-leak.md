# Each parameter in the `ON` of a `LEFT JOIN` took coordinator heap for good

- **Found by.** A model testing the limits of memory.
- **Symptom.** After 8,000 queries with new values, a coordinator's heap of 256 MiB was full, and its rate had collapsed.
- **Cause.** `RecordSchema` interned a join path with its constants for each layout, and never removed one. `RecordColumns` kept such paths too.
- **Fix.** Both hold paths with constants weakly, so they end with the plans and cached records that use them. Their ids lie outside the range that shapes use.
- **Test.** `RecordSchemaTest.pathWithAConstantIsKeptOnlyWhileItIsUsed` fails without the fix.
- **Script.** `left_join_parameter_leaks_coordinator_heap.py` exits with 0.
- **Cost.** Two weak references for each such path. Each new value still needs a plan of its own.
