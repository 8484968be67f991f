# Late responses

## Problem

The [history checker](history-checker.md) saw 407 responses more than 250 ms after their deadline, up to 2.4 s late. With
seed 14, 382 of 406 came from two ordinary peers. The transport already had a timer for each forwarded query, so a slow
coordinator could not explain them.

## Cause

A run of 180 s reproduced 18 late responses, 17 of them at one ordinary peer. In a CPU profile of that peer, 75% of the
event loop's samples were in `DatabaseEvaluator.runInline`, and 46% in decoding and compiling subqueries. Garbage
collection took almost half as much again as the event loop.

1. Each mapping of the checker's network shifts a number. The planner kept `x + a + b + ...` as a chain, with a guard for
   each cancelled part, and could not compare two such goals. Subqueries grew, and planning took over half of the
   coordinators' CPU.
2. A peer evaluated every batch on its only event loop. Each task had a time slice, but compiling was outside it, and
   nothing bounded the sum. The evaluator's queue, which could have refused work, stayed empty: the backlog was in the
   socket.
3. HTTP requests and deadline timers waited behind that work. The timeout began only when the request was read, so the
   peer believed that it had answered in time.

## Changes

All runs use seed 14 on 8 cores of a shared machine, once each. Each row adds to the one before.

| Build | Length | Late | Longest wait | Complete | 429 |
| --- | --- | --- | --- | --- | --- |
| Before | 180 s | 18 | 2,542 ms | 26% | 30% |
| `InlineBudget`: half of the event loop's time, in bursts of 20 ms; no subquery over 16 KiB | 180 s | 2 | 2,346 ms | 41% | 8% |
| `IntegerShift`: chains fold into one shift | 180 s | 3 | 2,261 ms | 52% | 1% |
| Timeouts count from the kernel's receipt; the asker reserves 100 ms; the [asker's window](admission.md) | 300 s | 3 | 2,308 ms | 40% | 3% |
| The same, with other work on dispatch and the registry (`e9d45b7`) | 330 s | 0 | 2,015 ms | 47% | 0.5% |

From the second row on, every late query was among the first 202 operations, when all JVMs were cold. In the fourth run a
build ran on the same cores at that moment. Whether the peers or the recorder's own cold client were late is not
known. Three more cold starts of the last build had no late response. The last run shared its cores with an 800-peer
benchmark.

- **Folding keeps overflow.** `(x + a) + b` is NULL if the inner sum overflows, so it becomes `x + (a + b)` under the
  guard `x <= MAX - a`. Conditions on a shift become ranges of `x` too, and containment compares ranges. Decimal
  arithmetic and multiplication are not folded, because no range describes where they are defined.
- **`TCP_INFO`** tells how long ago a socket last received data, for one system call a request.
- **The analysis behind `rewriting_limit` warnings** ignored the deadline. It now runs on another thread. It was not among
  the hot methods of the profiles.

## Wrong guesses

- **Ordinary peers standing in as coordinators.** The late peer's profile had no query thread.
- **The planner overrunning its deadline.** It does, but the asker's timer then ends the query with 503 in time.
- **A timer thread at the asker.** Not built: the response must still be written by the event loop that is blocked. A
  second event loop for HTTP would cure that, at two more thread wake-ups a query and a thread in each peer.

## Limits under a small heap

Each stated limit was tried at and past its value, on 8 processes with heaps of 128 MiB, and 64 MiB for ordinary peers.
The limits on SQL and on planning held. These did not:

| Input | Failure | Change |
| --- | --- | --- |
| 16 bodies of 4 MB at once | `OutOfMemoryError` at the asker | The bound on buffered bodies follows the heap; `RequestBudget` |
| A million parameters | The same | At most 131,072 |
| 400 rows of 100 KB at each peer | `OutOfMemoryError` at all 8 peers. A result could take a quarter of the heap, and sending made five copies. | An encoded result gets a sixteenth, checked before encoding |
| One cell of 100 MB | `OutOfMemoryError` at its peer | SQLite's length limit. PostgreSQL and MariaDB have no such guard. |
| One column selected 512 times | `OutOfMemoryError` at the coordinator | `MemoryAccount` counts the output columns |
| 16 queries for 2.4 million rows | Later large queries reported every peer as `overloaded`; once `OutOfMemoryError` | A dispatch whose caller had timed out never released its memory. Dispatches also get a quarter of the heap, not half. |
