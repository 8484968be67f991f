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
- **A timer thread at the asker.** Not built: the response must still be written by the event loop that is blocked. HTTP
  later got an event loop of its own, for [overload](admission.md).

## Stalls of the asking peer

After those changes, up to 11 responses in a run of 70,000 were still late, in groups at one peer. Violations were too
rare to study, so a temporary watchdog thread posted a task to each event loop every 20 ms. For each delay of 50 ms or
more it logged the loop's stacks, and its CPU time and run-queue wait from `/proc/thread-self/schedstat`. Peers and the
recorder ran with `-Xlog:safepoint,gc,gc+cpu`.

Seed 33 at commit `8b7bd1f` then had 9 waits over 2,100 ms, the longest 2,248 ms. All were 503s whose timer was due during
one of the run's three longest safepoints: two full collections of 373 and 334 ms, and a young one of 199 ms. The runs
with violations had no such logs, so their cause is inferred from the same pattern.

A late response needs three things:

1. **A query that lasts until the asker's timer.** About 1% did. Four fifths of those waited for a coordinator, their own
   peer included, and the rest for a quorum.
2. **50 to 160 ms of work that blocks the timer.**
3. **Too little CPU.** The collection of 373 ms used 50 ms of CPU. In another run up to 41 threads of the peers were
   runnable on the 8 cores. In such bursts half of them were JIT compilers, since faults start JVMs and move roles to
   cold ones.

| Blocking work | Longest stall | Change |
| --- | --- | --- |
| Serial GC's full collection for `CodeCache GC Threshold`. It starts whenever the code cache has grown by 15% of its capacity, which is 48 MB without C2. All 13 full collections had this cause. | 373 ms | `-XX:SweeperThreshold=90`, and a capacity of 128 MB. The ten runs that followed had no full collection. |
| A relay's first result allocated the whole index of its result cache | 301 ms | The index is allocated in pages |
| The first JSON body of an admin request loaded Jackson's object mapper | 253 ms | Those routes start on a worker |
| A burst of queries started one thread each, and `Thread.start` waits until the new thread has been scheduled | 238 ms | `WorkerPool` starts them on another thread |
| G1's young and remark pauses | 199 ms | None. The asker's reply margin grew from 100 to 250 ms, to cover them. |
| Class loading in a peer that is not yet ready | 469 ms | None. The check exempts a starting peer, and these clusters have no start-up caches. |

Seed 33 on 8 cores of a shared machine, one run each, counting peers that were not under a fault. Runs of one seed
differ widely, so the stacks and the collection causes are better evidence than these counts. The margin and `WorkerPool`
were not measured alone.

| Build | Length | Stalls of 50; 100; 200 ms or more | Longest stall | Longest wait |
| --- | --- | --- | --- | --- |
| `8b7bd1f` | 330 s | 158; 36; 5 | 350 ms | 2,248 ms |
| With the code cache options and the worker routes | 190 s | 36; 5; 0 | 124 ms | 1,922 ms |
| The second, with compiler threads at nice 10 | 190 s | 20; 0; 0 | 94 ms | 1,941 ms |
| The third, with `-XX:+AlwaysPreTouch` | 190 s | 14; 2; 1 | 227 ms | 2,082 ms |
| `a63e6f6`: all changes but the paged index, and other work; the new HTTP event loop is watched too | 330 s | 35; 3; 0 | 133 ms | 1,880 ms |

Two options were not adopted:

- **Compilers at a lower priority** (`-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=10`, with the VM thread and
  Java priorities 6 to 10 at nice 0). A cold peer on a saturated core would stay in the interpreter for longer. That cost
  was not measured.
- **Touching the heap at start.** The slow young pauses are mostly system time, and pre-touching cut the safepoints of
  50 ms or more from 12 to 0, so that time is page faults. But G1 would then also touch each later expansion inside a
  pause, and a coordinator of 800 peers expands by hundreds of megabytes.

Wrong guesses:

- **Metaspace alone.** It was one of two triggers of full collections.
- **Small heaps filled by waiting queries.** No collection had that cause.
- **Time to safepoint, and the recorder.** The three safepoints were reached within 21 ms. The recorder's longest pause
  was 62 ms.
- **Syncs, logging or TLS on the event loop.** None led the stacks of a long stall.

## New connections on a saturated core

The first check on one-core hosts had three late responses, each just after a restart or a pause of its peer. Both leave the client
without a usable connection.

To reproduce them, twelve peers ran over HTTPS on one machine. Two voters, a relay and a coordinator each had one core, which they
shared with their recorder and with a real-time process that took 40%. Those recorders ran
`--queries 10 --query-variants 2 --writes 1 --edits 0.05 --faults 0.2`, and there were no start-up caches. Temporary code logged
when each slow request's ClientHello arrived, and when it was accepted, read and answered. There were two causes:

1. **The timeout omitted the handshake.** A voter answered 1,750 ms after each request, which had arrived 0.4 to 0.7 s after its ClientHello.
2. **The HTTP thread could not keep up.** In a cold JVM it needs about 4 ms for a handshake and 3 ms for a query, and after 300 of each
   still 1.6 to 3 and 0.8 to 2.3 ms. That is up to 84 ms a second at 12 queries a second. Among 9 to 18 runnable threads it got 30 to
   80, by `schedstat`. Slow responses made the client open more connections, and one pass of the loop took up to 3 s. No
   timer can help there, since even a refusal needs that thread.

Late responses, of about 4,000 queries at those peers while they had no fault. Each figure is one run of 170 to 200 s, and runs of
one seed differ widely. Priorities were set from outside, and the warm-up was a prototype.

| Build | Seed 201 | Seed 202 | Verdict |
| --- | --- | --- | --- |
| Before | 33 | | |
| The handshake counts (`HandshakeTimer`) | 20 | | Kept, and part of all rows below |
| Query, planning and C2 threads at nice 7 | 3 | | |
| The same without C2, which Java cannot address apart from C1 | 8 | 70 | It gains nothing against other processes |
| That, and the HTTP thread at nice -5 | 0 | 19 | Needs a privilege |
| Both event loops at nice -7 | 1 | | The same |
| 100 loopback HTTPS requests before the port opens | 6 | 40 | It added 2 to 6 s to each start |
| **Four HTTP threads** | 0 | 15 | Kept for HTTPS: four shares of the core, without a privilege |

Plain HTTP keeps one thread. It has no handshakes, and 800 peers on one machine would pay for the threads.

The handshake includes the client's own work, which the peer cannot tell from the network. A starting JVM or a distant client could thus use up a
short timeout, so timeouts below a second omit it. It [must not count as congestion](history-checker.md#the-check-after-the-handshake-fix) either. A first version instead left every query
500 ms, which made a response late after a handshake of 1.8 s.

Old and new code then ran side by side on four new seeds, for 180 s each. The counts include failed connections.

| Seed | `2f704c1`: first 15 s; later | Longest wait | `f3f9af6`: first 15 s; later | Longest wait |
| --- | --- | --- | --- | --- |
| 211 | 23; 42 | 5,878 ms | 15; 0 | 3,039 ms |
| 212 | 2; 65 | 6,265 ms | 22; 0 | 3,216 ms |
| 213 | 0; 12 | 2,469 ms | 0; 0 | 2,165 ms |
| 214 | 3; 18 | 4,616 ms | 4; 0 | 2,544 ms |

None follows a fault any more. **The first seconds are no better,** when the whole network and the recorder on that core are cold together. In some of those
the client took 0.7 s to send the request or to read the response. In others the peer wrote its response up to 1.1 s after its timer was due, for a reason that was not traced.

**A repeat on another machine showed no difference in lateness.** Three alternating runs of `2f704c1` and `1341799` on 32 reserved threads, each with four such networks
for 80 s (seeds 221 to 224), had no late response with either commit. The longest waits were 1,584 to 1,865 ms before, and 1,658 to 1,787 after. Of about 8,500 queries, 117, 84 and
132 were refused before, and 24, 32 and 36 after. That machine was probably fast enough to keep the HTTP thread out of saturation.

More HTTP threads could starve the transport in an overload. That was tried on 24 peers with one core each, of which a real-time process
took 30%, and two clients. After 20 s at 800/s, which was above capacity, they sent 4,000/s. Three alternating runs:

| HTTP threads | Complete answers a second, in each 10 s | Other than an answer or 429, in the first 10 s | Longest wait |
| --- | --- | --- | --- |
| 1 | 454, 555; 407, 459; 428, 513 | 78, 113 and 79 a second | 3.6, 5.4 and 4.4 s |
| 4 | 602, 562; 480, 571; 405, 482 | None | 2.2, 1.9 and 2.3 s |

No answer in those phases was partial. The main benchmark, over plain HTTP, did not change either: three alternating runs of
`bench/run 100 23 --warm-up 30 --duration 15` had a p99 of 40.2, 42.5 and 39.7 ms at `2f704c1`, and of 41.6, 42.6 and 40.4 at `1341799`.

## Heap growth under Serial GC

JDK 25's Serial GC expands the old generation to `-Xmx` before it collects it: a test program with an ordinary peer's
heap options first did so at 508 MB. An ordinary peer promoted about 1 MB in 150 s under the checker, so it would reach
that size after about a day. No run was that long.

`HeapTrimmer` checks every 10 s, and collects once the heap has grown by its live size and by 16 MB. A smaller `-Xmx`
would lower the limits on results. It skips a check while an HTTP request is active, because full collections caused
late responses. A peer that has one at every check therefore still grows to its maximum.

After an answer of 250,000 rows, the source's heap fell from 115 to 35 MB in 90 ms, and its RSS from 199 to 150 MiB. Before
the query it was 93 MiB. What keeps the 35 MB alive was not examined.

Seed 33 with this change had 69,296 queries, 59 faults, no violation and a longest wait of 1,813 ms. It had four such
collections, of 51 to 117 ms.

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

## How a timeout is divided

`timeout_ms` counts from the arrival of the whole request, on Linux including its wait in the socket and for `100 Continue`. From 1,000 up, it also
includes the upload, and the TLS handshake of a new connection if the request follows that within a second. For sending the response,
the asking peer reserves an eighth of it, at most 250 ms, and the coordinator 5%, at most 100 ms. If a query has its plan
with under 400 ms and under a fifth of its timeout left, and a peer then times out, it gets 503 instead of a `partial` answer.
So does one with under three fifths left if most of its peers, and at least two, time out, and one whose coordinator was paused beyond the deadline.
If a stalled peer finds pipelined requests in a socket, all but the last count from the start of the stall. The peer knows that start to within 100 ms, or within a second if it
has had fewer than ten requests a second.

Planning leaves at least 400 ms or half of the coordinator's time. Within the last 400 ms, a round gets all that is left.
