# Fetching a value once for two coordinators

## Problem

Each asker has its coordinator, so each of two sees half of the queries and [fills its cache](compact-cache.md) at half the rate. The requests of a query fall only slowly with the number of
earlier ones: 80 after 4,000 and 56 after 10,000. At 800 peers, the members' fetches were the largest cost of a cold start.

## Options

| Option | Verdict |
| --- | --- |
| One coordinator | No spare, and one event loop for all requests. |
| Route a query by its values | Each coordinator would plan each asker's shapes. Not built. |
| Each coordinator caches half of the members, and serves the other's misses | A second hop for every miss, and an outage stalls queries. Not built. |
| **Send what was fetched to a partner, in batches** | Chosen. No query waits for it, a lost batch costs only fetches, and the survivor of an outage is warm. |

With all coordinators as partners, each would store the whole network's fetches. So they form pairs.

## Design

- An entry names the snapshot or summary id, the manifest's revision, and a hash of the replicas' directory entries. The receiver takes it only for the very state that it caches, and never creates a state for it.
- Join paths are numbered in each process, so a fetch travels with a description of its paths and columns. The receiver adds them to its own fetches, and both converge to one shape.
- A partner can now alter the other's answers, as it could its own. Only a partner's batch is accepted.
- A coordinator of an earlier release refuses the request, and gets another every 5 s.

## Measurements

`irregular` at 800 members in the [harness](compact-cache.md#method), single runs. Both dispatchers shared one planner there, and so their shapes. No answer differed.

| Fetches a query, after this many in all | 4,000 | 6,000 | 8,000 | 10,000 |
| --- | --- | --- | --- | --- |
| One coordinator | 80 | 70 | 59 | 56 |
| Two that share | 83 | 72 | 60 | 57 |

Two that do not share were not run. Each would be where one is after half the queries: about 72 at 10,000. Storing the entries twice took the decoding threads from about 1.9 to 3.0 ms a query.
In a cluster of 200 processes, the two coordinators made 137,377 fetches and accepted 136,238 from each other.
