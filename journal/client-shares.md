# Shares of the load for tokens

## Problem

Admission was fair among asking peers, but all of one peer's users shared one first-in, first-out queue and one backoff.

## Options

| Option | Outcome |
| --- | --- |
| A rate or a concurrency limit for each token | Not built. It refuses queries while the network is idle, and needs a number that fits every network. |
| A second queue at the asking peer | Not built. That peer does not know the coordinators' limit. |
| Each token as its own asker at the coordinator | Not built. A peer could enlarge its share by creating tokens. |
| Round robin among tokens within the asker's queue | Chosen. The forwarded query carries an opaque client id, and one client alone behaves as before. |

## Measurements

`AdmissionControllerTest` checks the order and the refusals. Two attempts on four real peers did not isolate the gain. Each alternated six runs
of 10 s, in which two modest connections used the greedy client's token or their own.

| Greedy client | Modest client, same token | Modest client, own token |
| --- | --- | --- |
| 400 connections, 53 rows | No refusal; p50 21 to 22 ms | No refusal; p50 21 to 27 ms |
| 300 connections, 8,045 rows | 93 of 110 refused in the first run; then none, p50 11 and 25 ms | No refusal; p50 14 to 18 ms |

In the first attempt the network answered all 4,400 queries a second, so no queue filled. In the second, only the first run had refusals.
After it, over 90% of the greedy client's answers were partial and none was refused.

## Large queries that overload one member

Those answers listed the slowest member as `overloaded`. Once saturated, it refuses at once, so no queue fills at the coordinator, and the other
three members compute large results for partial answers. That refusal is what keeps a [weak member](weak-members.md) from slowing everybody, so it stays.

300 connections sent `SELECT title FROM biblio` to the four catalogs, and waited 100 ms after a 429. Each range covers runs of 10 s, at load averages of 37 to 65
on 32 cores. Runs on a cold cluster are left out; the first 10 s had 15 to 204 partial answers with the limit.

| Option | Runs | Complete | Partial | Median 429 |
| --- | --- | --- | --- | --- |
| Before | 6 | 247 to 535 | 1,506 to 2,343 | 3 to 9 ms |
| After such an answer, at most 64 queries for the asking peer | 3 | 156 to 196 | 753 to 783 | 12 ms |
| A limit for the token's SQL text, halved by each large answer of that kind (chosen) | 6 | 381 to 820 | 0 to 29 | 1 to 7 ms |

The member answered about 20 to 80 such queries a second, so 64 at once still saturated it. A lower limit for the whole peer would refuse its lookups
whenever one member is weak.

## Turns at the members

`bench/token-shares.js` showed that the turns at the coordinator do not suffice. Three clients with 300, 60 and 4 connections overloaded 8 peers on 3 cores. With a token each, all
had the same p50: 1.5, 1.4 and 1.5 s for a query of rows, and 4.0, 3.6 and 3.1 s for a count. The wait was in the members' queues, which knew only the asking peer. A query
that waits for its last peer also gives up its permit, so the coordinator does not bound those queues.

The asker of a subquery now names its client too, and each asking peer's turn at a member goes round its clients. The count, in alternating rounds of 15 s at load averages of 70 to 260:

| Tokens | 300 connections: complete | 60 connections: complete | 4 connections: complete; p50; failed |
| --- | --- | --- | --- |
| One for all | 25, 164, 156 | 0, 32, 59 | 0, 5, 7; none, 6.4, 3.6 s; 52, 108, 140 |
| One each | 61, 103, 73 | 46, 61, 40 | 27, 26, 13; 1.2, 1.5, 3.1 s; 1, 1, 3 |

The shares are not equal: five times the connections still get 1.3 to 1.8 times the answers. A member's first queue, for subqueries of under 10 ms, stays first in, first out.

## Shares by cost

Turns count queries, and apply only once queries wait. A user with 16 connections never filled a queue, and still took the cores. `ClientShares` gives each client a congestion window at each coordinator.
It replaces the limit for one SQL text, whose signal it keeps. A query's cost is the time for which it holds its permit, which includes its members' work.

The stress scenario `heavy_user`: 40 live peers on 8 cores that other work shared, and the others' p99 in ms. Each row is one run, and the noise between them is large.

| Build | Alone | Beside lookups | Scans | Exports | Deep pages |
| --- | --- | --- | --- | --- | --- |
| `79932dea`, 40/s | 99 | 230 | 383 | 1,231; 5% failed | 1,465; 2% failed |
| First version, 40/s | 80 | 181 | 255 | 611 | 168 |
| Chosen, 60/s | 62 | 86 | 128 | 1,516; 6% failed | 211 |
| The same cluster, a floor of 2 queries and contention from 0.3 ms | 66 | 81 | 91 | 319 | 219 |
| The same cluster without shares | 43 | 97 | 329 | 859 | 527; 5% failed |
| Also one large query for each busy client (dropped; commit `543a62b1`), twice | 71; 52 | 113; 65 | 204; 75 | 1,450; 439 | 541; 166 |

**Lookups and scans about double the others' p99, and exports and deep pages still miss that.** One export keeps 40 members, a relay and the coordinator's collector busy on the same cores, so no window is small enough.
The failures beside exports in the chosen version were all in the first 3.5 s: the window that the scans had earned let 16 start at once. Lower thread priorities for costly work were not tried.
The stricter setting was not chosen, because it would throttle a portal that sends most of a network's queries while its cores are half idle.

Two versions took ordinary clients for costly ones:

- The usual cost followed more slowly than each client's, so an overload made all clients costly, and a sixth of the queries were refused for their share.
- A client's cost followed its last few queries. Cached and fetching queries differ a hundredfold, and near capacity about 1% of the queries were refused for their share. It is now a mean over 2 s.

## Exports that looked like stragglers

An export's later rounds send one request to each member. Each counted as a straggler after 100 ms, so the export gave up its permit and its share while it kept all members busy, and its cost was not counted.
A query now keeps both while more than four such members, and more than a tenth, are slow.

40 live members of `hard` at 50 queries a second, beside one token with 16 connections, for 15 s each. The builds differ in other work too, and the cores that the cluster got varied.

| Build, in the order of the runs | Cores under the load | The others' p99 alone, ms | Beside exports; failed | Beside deep pages; failed |
| --- | --- | --- | --- | --- |
| `19f74cda` | 4.9 | 193 | 463; none | 288; 3% |
| `520b8552` | 3.4 | 127 | 1,486; 17% | 1,408; 1% |
| `19f74cda` | 2.4 | 222 | 990; 17% | 1,011; 9% |

**The target of twice the p99 is missed, and the results follow the cores, so no gain is shown.** The failures of the last run were members that were silent for over 450 ms, or refused. Why the old build had fewer of those was not found.

What remains is that one export wakes all members of a shared host at once. Pacing its requests to the members on the coordinator's host should fix that. It was not built, since the wait would count against the export's timeout,
and admission would have to know the pacer's backlog. Splitting the dispatch instead would defeat its bound on memory.
