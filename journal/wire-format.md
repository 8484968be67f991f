# Wire format: Protocol Buffers in place of hand-written codecs

## Problem

Messages were sequences of untagged fields. Each added field changed a format version, and made the answers of a mixed
network partial. Members upgrade daily, and record keys, snapshots and state tokens all need new fields.

## Full or lite runtime

A small program encoded and parsed three registry messages, with SerialGC and C1. Start figures are of three runs with an
AOT cache. The timings are of one run, for a revision with a layout of six columns.

| Runtime | First use | Added private memory | Encode, decode with C1 | With C2 |
| --- | --- | --- | --- | --- |
| **Full** | 40 to 42 ms | 2.1 to 2.8 MiB | 3.0, 1.5 µs | 0.65, 0.81 µs |
| Lite | 15 to 18 ms | 1.4 MiB | 6.2, 2.5 µs | 2.8, 1.2 µs |

Lite saves 25 ms and about 1 MiB a peer, of more than 50 MiB, but its table-driven codec took 1.4 to 4 times as long.
We chose the full runtime, which loads no descriptors for encoding and parsing. Lite was not tried in a cluster. Since
an ordinary peer pays for each distinct method that it runs ([transport](transport.md)), it may do better there.

The generated classes have their own module, which keeps them away from the formatter and the lint.

## What it costs

`2fb6c7f` is before and `0478f3a` after the change to subqueries and dispatch. Both have the registry's change. A
subquery with three atoms and four outputs grew from 71 to 126 bytes. Microseconds, as the best of 7 batches in two runs:

| Operation | C2 before | C2 after | C1 before | C1 after |
| --- | --- | --- | --- | --- |
| Encode the subquery | 0.72, 0.79 | 1.55, 1.79 | 1.50, 1.85 | 3.57, 5.11 |
| Decode it | 0.71, 0.82 | 2.00, 2.11 | 1.80, 1.63 | 3.73, 7.27 |
| Test its header against a summary | 0.02, 0.03 | 0.28, 0.19 | 0.11, 0.14 | 0.99, 1.17 |
| Decode a selection | 0.13, 0.11 | 0.29, 0.28 | 0.28, 0.57 | 0.80, 0.72 |
| Encode 1,000 rows | 97, 86 | 82, 84 | 208, 167 | 223, 204 |
| Decode them | 92, 84 | 81, 91 | 186, 109 | 166, 138 |

From these we expected under 1 ms more for a new plan of 800 subqueries, and little else. That was wrong.

The clusters had 2 MB databases and 200 queries/s from the load generator of `147c370`, on a 32-core machine whose load
average was 40 to 115. Latencies were therefore noise. All these answers were complete and right.

| Build | CPU ms a query, 40 peers, alternating, 45 s warm-up | PSS of an ordinary peer | CPU ms, 13 peers, side by side, 110 s warm-up |
| --- | --- | --- | --- |
| `147c370` | 15.6, 15.8, 16.0 | 52 to 53 MiB | 5.97, 6.78 |
| Before | 13.4, 18.5, 14.9 | 54 to 55 MiB | 5.58, 6.43 |
| After | 17.8, 20.3, 18.9 | 57.5 MiB | 6.49, 7.34 |

Side by side, a query takes 15% more CPU time than before, and 8% more than `147c370`. In an ordinary peer, 596 of 4,932
compiled methods belonged to the library or the generated classes. We infer that distinct code and its compilation are
the cost, but did not profile it, nor measure 800 peers. The next thing to try is the lite runtime, and then parsing the
summary check, the most frequent message, with `CodedInputStream` alone.

## Choices

- Values and rows stay packed bytes, as do the points of a domain, so a bind join makes no message for each value.
- Parsing aliases the payload, and encoding wraps arrays, so a relay copies a result once in each direction.
- A subquery's header is its first field, and is parsed alone.
- The frame header stays fixed, because a frame is admitted by its type and length before its payload is read.
- An ignored field in a subquery could give wrong rows, so subqueries and selections carry `required_revision`.
- A message may end after any field, so decoders no longer detect every truncation. Frames and file records do, by length.
- `fields.txt` is text and not a descriptor set, so that its changes can be reviewed and merged.
- The dispatch mode `path` was deleted and not ported. `2fb6c7f` is its last commit. It took 105 ms of CPU a query at
  200 peers and 100 queries/s (p99 40 ms; relays 32 ms and 68 ms), and failed 77% of the queries at 800 peers and 400/s.

## Migration

Version 1 records are converted as they are read, so no conversion step can be interrupted. The first upgrade test
failed: a query at an old version found two of three peers `layout_changed`, because their new layouts named the
referenced columns. The migration now infers those too. It cannot infer natural or composite primary keys, so such peers
are `layout_changed` at versions from before the upgrade.

`RollingUpgradeTest` passed from `70a53ad` to `a06b388`, which adds a field to summary requests. No released pair of builds exists yet.

## Other libraries

13 peers as above, side by side with `f134b5a`, in two runs:

| Variant | CPU ms a query | Of that, ordinary peers | PSS of an ordinary peer |
| --- | --- | --- | --- |
| Unchanged | 5.21, 8.44 | 1.51, 2.48 | 61.1, 61.3 MiB |
| Prometheus client (`a2c7b3c`, kept) | 4.99, 8.43 | 1.51, 2.45 | 61.6, 61.8 MiB |
| `SslHandler` (`030c21e`, reverted by `dbfbdaf`) | 5.65, 9.37 | 1.78, 2.93 | 67.4, 62.4 MiB |

`SslHandler` saves 515 lines, and cost ordinary peers 18% more CPU time in both runs. The p99 at 800 peers should
decide, and was not measured.
