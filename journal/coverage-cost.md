# The cost of listing coverage

## Problem

Every response lists each covered peer with its paths. At 800 peers that is about 90 KB with paths of five mappings,
beside 5 KB of rows. It depends only on the plan and on who is unreached.

## Design

The list is written once for each plan, in segments of 128 peers. A response copies the segments, and writes again only
those with an unreached peer. For gzip, each segment is deflated once, by a fresh deflater that ends with a sync flush.
Such outputs concatenate into a valid stream, so a response deflates only its rows and computes one checksum.

## Numbers

A by-person query at 800 peers, as the mean of 4,000 on a busy machine. The planner then kept paths of 16 mappings on
average, so the list was several times its usual size. This measurement is how that was found.

| Case | Bytes | Time to write the response |
| --- | --- | --- |
| Complete | 445,511 | 138 µs |
| Complete, gzip | 40,966 | 112 µs |
| One peer unreached | 445,496 | 663 µs |
| One peer unreached, gzip | 41,228 | 951 µs |

Writing one segment of seven again cost 525 µs, and deflating it about 300 µs. Writing and compressing the whole list for
each response would thus cost about 5 ms (extrapolated). The first query of a plan after a mapping edit pays that once.

Caching the patched segments was left out. With a peer down for a sixth of the time, it would save about 0.1 ms a query.

## Compression under load

800 peers on 32 reserved threads, commit 5a15322, `bench --kind by_person` at 400/s without churn, in two alternating
rounds of 15 s on one cluster:

| Encoding | Response | p99 | CPU per query, all peers | At the client |
| --- | --- | --- | --- | --- |
| None | 121 KB | 54, 52 ms | 21.6, 20.7 ms | 2.5, 2.5 ms |
| `--gzip` | 21 KB | 61, 55 ms | 22.2, 20.6 ms | 3.2, 2.9 ms |

Compression saves 83% of the bytes, and its cost at the peers is below the noise. Responses without coverage were not
measured.

## Peers behind a broken mapping

When a leaf's layout breaks its two-way link, every peer is listed as `layout_changed`. Listing only the leaf would be
false, because rows can cross the link and return in another form. With `hub.t` mapped to `leaf.t`, and `leaf.t` to
`hub.u`, a query of `hub.u` on six peers returned a row of each, and none after the leaf renamed its column. Without the
mapping to the leaf, only the leaf is listed.

The list is not always minimal: a query of `hub.t` lost only the leaf's row, and listed all six too. A broken mapping has
no compiled rules, so the planner must assume that it could produce anything. Planning it under the old layout would
not tell what its repair will do.
