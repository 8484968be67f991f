# The history checker

## Problem

The promises concern real time: what was committed or acknowledged before a query began. The other tests hold the data
still, or run in one process. The checker was written by a model that had written none of the system.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| The expected answer while rows change | Queries are monotone, so the answer lies between the reference answers over the certainly and the possibly stored rows | One snapshot: the promises give none across peers |
| The cost of a chase for each query | Mappings preserve the sender, so only that sender's rows are chased, and cached by version and row set. 33,000 queries take 7 to 13 s on 8 cores | The benchmark's generator: its oracle knows no writes |
| The graph of a version | Read from the registry afterwards, and each difference must match a request | Replaying the requests: an unknown outcome has no version |
| Deadlines across a partition | One recorder on each host, which times only its own host's peers | One client, for which a partition would excuse any hang |
| Clocks | Exact within a recorder, which therefore follows each of its writes with a query; 100 ms between recorders | |

## Role changes

They run in a loop of their own, behind `--role-changes`, since a new kind in the fault list would change every seed's
sequence. The recorders do not coordinate, so only the first peer's host replaces voters, and disks are lost at two
fixed peers whatever their roles.

Eight peers and the recorder on three cores, with `--queries 20 --writes 4 --faults 0.2 --role-changes 0.5`:

| Seed | Seconds | Queries | Voters replaced | Other role changes | Other faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 21 | 120 | 3,113 | 16 | 17 | 8 | 0 |
| 22 | 170 | 4,277 | 27 | 18 | 18 | 0 |
| 23 | 170 | 4,303 | 22 | 26 | 18 | 0 |

## Findings

No run found a wrong row, a stale version, a lost change or false coverage. All findings concern time.

1. **The planner's memo thrashed.** On 24 peers, 56% of the queries got 429, and three peers gave no complete answer
   within a minute after the load. The plan had 3,331 rewritings, about 75 goals at each peer, and the containment memo
   held 16 entries. Replaying an unchanged graph took 1,810 ms; with a memo that grows with the goals, 30 ms. A repair
   that timed out also dropped its new nodes, so retries made no progress; it now keeps them. The first guess was that
   `x + a + b` is not folded. That is true, but it only triples the rewritings (949 without the shifted column), and
   folding must keep the overflow guards, so it was left.
2. **A query that its asker coordinated had no timer.** Only the transport enforced deadlines. Such answers came up to
   1.4 s late. The router now ends them with 503. `SubqueryBuilder` still ignores the deadline.
3. **Refusals cost too much.** At 5,000 queries a second on a cluster that served 1,200, goodput was 184, 155 and 995 a
   second in successive 10 s. Each refusal took two forwarded requests and a version confirmation. With `AskerLimit` it
   was 725, 1,148 and 1,356, and the median 429 fell from 213 ms to 7 ms. These are single runs, and the second build
   also had other JVM options and batch intervals.
4. **The recorder timed its own start.** Most early late responses fell in its first seconds. It now warms its client on
   `/health`, and serializes a request before the timing starts. The margin stayed at 250 ms.

| Late responses | First build | With 1 and the warm-up | With 2 | With 3, and twice as long |
| --- | --- | --- | --- | --- |
| One machine, seeds 12, 13, 14 | 9, 36, 265 | 4, 4, 42 | 0, 1, 99 | 0, 0, 406 |
| 12 machines | 222 | 35 | 17 | 1 |

The first run on 12 machines sent 45 queries a second from each host for 100 s, and the later ones 20.

## Open

- The late responses of seed 14 came from evaluation on the event loop. Folding `x + a + b` did matter:
  [deadlines.md](deadlines.md).
- A cold, overloaded cluster still fails with 503 in its first seconds: [admission.md](admission.md).
