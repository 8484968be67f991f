# The runs at 800 peers with table copies and prepared plans

## Problem

After [the third runs](third-engine-runs.md), the rate held only on tuning seeds. Now `irregular` with snapshots holds it on a new seed, at a p99 of 127 ms.
**`hard` still does not, and no run with snapshots meets the p99 of 100 ms or the 20 ms of CPU time.**

## Method

800 processes on 32 virtual EPYC threads, 400 queries a second from a cold start, a timeout of 2 s. The figures are of the second minute unless a row says otherwise.
Only the last table alternates two builds. Each answer of `hard` was compared with the oracle, and 3,500 to 7,600 in each run of `peak`. `regional` had 99 audits. `irregular` and `varied` were checked for form and agreement only.
No checked answer was wrong. Bold seeds were not tuned on. Steal was under 3% unless a row says otherwise.

All members have about 1 MB, so [table copies](table-copies.md) replace nearly all fetches. Members of real size get none of that gain.

## Snapshots with two mirrors

| Network, seed | Commit | Answered in each 10 s, % | Failures; p50, p99 in ms | CPU ms a query: all, coordinators | Answers with an assembled subquery |
| --- | --- | --- | --- | --- | --- |
| `irregular`, 1 | `520b8552` | 4, 15, 31, 61, 70, 91, 99, then 100 | 0.02%; 35, 784 | 51, 26 | 2% |
| `irregular`, 112, 50 s | `520b8552` | 2 to 34 | 71%; timeout | 72, 33 | 60% |
| `irregular`, 112, with 32% of steal | `015ab4ee` | 0 to 89 | 39%; 840, timeout | 53, 42 | 1% |
| `irregular`, **522**, with 7% of steal | `c938108c` | 4, 11, 37, 80, 99, then 100 | None; 18, 127 | 28, 22 | Under 0.5% |
| `hard`, 61, from 90 s | `520b8552` | 2 to 100 | 0.8%; 111, 1,464 | 75, 63 | 1% |
| `hard`, 165, 50 s | `520b8552` | 1 to 57 | 50%; timeout | 78, 60 | 2% |
| `hard`, 165 | `015ab4ee` | 1, 10, 23, 57, 76, 83, 88, 91, 95, 99, 98, 98 | 4.7%; 139, timeout | 75, 68 | 1% |
| `hard`, **521** | `c938108c` | 3, 11, 31, 82, 74, 82, 80, 90, 93, 88, 86, 95 | 11%; 129, timeout | 76, 69 | 1% |
| `varied`, 3 | `cad9b316` | 1, 5, 18, 46, 96, then 99 or 100 | 0.004%; 17, 172 | 30, 23 | Under 0.5% |
| `regional`, **501** | `cad9b316` | The cluster did not start: the host ran out of process ids | | | |
| `regional`, **501** | `015ab4ee` | 3, 12, 27, 68, 99, 98, 85, 98, then 99 | 2.7%; 37, timeout | 60, 32 | 6% |
| The independent `peak`, 7, without commits | `520b8552` | | None; 12, 154 | 22 | |

The first two runs of seeds 112 and 165 were on another machine of the same size. `17bfc128` later changed some keys of `irregular`, and with them its searches.

`regional` was [written without sight of the engine](fifth-network.md). **Its first run failed,** and the second missed the aim of twice the others' p99.
[Fewer threads](peer-jvm.md) took the host's peak from between 25,900 and 28,500 to between 21,100 and 22,600, of 32,768.

`--role-fault kill` followed on the cluster of seed 522. Its minute had 1 failure in 23,838 queries, a p50 of 59 ms and a p99 of 560 ms. That is 4.4 times the minute before, against a target of 3. Its steal was not recorded.

## Live members

| Network, seed | Commit | Answered in each 10 s, % | Failures; p50, p99 in ms | CPU ms a query: all, coordinators | Answers with an assembled subquery |
| --- | --- | --- | --- | --- | --- |
| `varied`, 3 | `520b8552` | 0 to 35 | 69%; timeout | 75, 16 | 94% |
| `irregular`, **522**, with 6% of steal | `c938108c` | 0, 2, 6, 21, 47, 75, 84, then 100 | 2.5%; 90, timeout. The p99 of the last five intervals was 184 to 550. | 52, 32 | 51% |
| `hard`, **521** | `c938108c` | 0, 1, 2, 6, 12, 9, 19, 25, 45, 50, 60, 58 | 57%; timeout | 78, 57 | 89% |

The earlier live runs of `irregular` and `hard` had 150 s of warm-up and other seeds, so they do not compare. A regression is not excluded.

The independent `peak`, with the two builds in turn. A fifth of the answers were partial because of one outage, which is no failure.

| Seed | `597893b4`: failures; p50, p99 in ms; CPU ms | `f22b3b12` |
| --- | --- | --- |
| **511** | 49%; 1,055, timeout; 76 | None; 68, 267; 33 |
| **512** | 4.2%; 360, timeout; 72 | None; 67, 187; 30 |
| **513** | 5.1%; 343, timeout; 72 | None; 67, 196; 28 |

The release also sent 12 to 31 responses after the deadline in each run, and the new build none.

## Where the time goes

- **`hard`:** searches are still half of a coordinator's samples in the second minute, and half of those are for wide plans. The last step is another fifth, and pauses take a tenth of the elapsed time.
  [Preparation](prepared-plans.md) made `cluster up` 94 s longer, and showed no gain over `015ab4ee`, on another seed. How many askers it covered was not recorded. It stops at 70% of its memory budgets, which may be the cause.
- **The first 30 s** fail on every network, although plans are prepared. Copies, record plans and the compiler are all still cold then.
- **Live members:** most answers have an assembled subquery, probably at a member that has [just committed](member-costs.md).

## Wrong guesses

- That the new seeds failed because of a regression. The tuning seeds behaved as before on `520b8552`. Seed 112 had [a join through a prefix](uneven-networks.md) at 119 members.
- That plans prepared from layouts would end the slow start of `hard`. In one process they took its planning from 92 to between 15 and 32 ms a query, but the cluster stayed saturated.

## Not run

Alternation with the release on `hard` and `irregular`; three runs of each network; the comparison with postgres_fdw and one central table on this code; a coordinator with 2 cores and 4 GB; members of 2 GB among the 800.
