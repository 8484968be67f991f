# Leads in the planner

Models found these by reading the code.

| Lead | What was tried | Result |
| --- | --- | --- |
| `TraceReplay` identifies a goal by a 32-bit hash, so a collision could lose rows after a plan repair. | Two rules that pass 12 columns of a joined table to one function, in two orders with the same `List.hashCode`, collide. Without the fix, the repaired plan of `PlannerTest.repairKeepsBothGoalsWithTheSameHash` lacks one goal. It was not run on real processes. | Two different goals with that hash now end the repair, and the goal is planned anew. |
| `FactorTable.reserveRuleIndexes` never reuses numbers. | Read only. The arrays that grow with them count toward the memos' budget, and the numbers start over with the memos. | Unchanged. |
| A connection's request id reaches `CONNECTION_ERROR_ID` after 2^32 requests. | Read only. It matters only if that one request gets an error, which is then taken for an error of the connection. | Unchanged. |
