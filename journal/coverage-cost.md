# The cost of listing coverage

[query-overhead.md](query-overhead.md) continues this entry, with one path for most members and the reference form.

## Problem

Every response lists each covered peer with its paths. At 800 peers that is about 90 KB with paths of five mappings,
beside 5 KB of rows. It depends only on the plan and on who is unreached.

## First design: cached text

Commit `4c2384c` has it. [A tree](#a-tree-instead-of-cached-text) has replaced it.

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

## A tree instead of cached text

On realistic networks most plans are new, so the cache seldom hit. Each query built a list of names and a hash set for each path, ran
Jackson over them, and sent the whole text to the asker. That was 93% of a typical answer's bytes, and cost three round trips of TCP's slow start.

| Option | Finding |
| --- | --- |
| Cache a plan's paths at the asker | Not built: new plans would miss again. |
| A tree with the names in each reply | The compact HTTP form is that: 15 and 40 kB deflated, mostly names. |
| **A tree of numbers, and a name table that the asker keeps** | Chosen. The table is 25 to 27 kB deflated, and its id is a digest of the names and links, so changing a mapping's text keeps it. |
| Write the deflate stream from the tree, with prefixes as back-references | Not built. zlib takes 0.7 ms for a typical answer, and only if the client asks. |

A node is one varint: the rank of its mapping among those into its parent's peer, and three flags. The asker computes the exact length,
allocates once, and writes each path as a copy of its longest written prefix plus the missing names.

All figures are means in process at 800 peers, over 60 queries of an independent workload and 24 of the hard generator. Times are the best
round's CPU time on a machine with a load average of 50 to 180. They varied twofold between runs, and a range gives two runs.

| For each query | Workload | Hard |
| --- | --- | --- |
| Paths | 1,126 | 4,400 |
| Full `covered` and `excluded`: mean, median, largest | 186, 154, 459 kB | 924, 410, 5,780 kB |
| Coordinator, before | 2.5 to 7.3 ms | 9.7 to 16 ms |
| Coordinator, with the tree alone | 1.7 ms | 3.1 ms |
| Coordinator, with cheaper exclusions too | 0.5 ms | 1.9 ms |
| Of that, building the tree | 0.24 ms | 1.0 ms |
| Reply without rows: plain, deflated, largest deflated | 4.2, 1.7, 4.4 kB | 8.5, 4.8, 20 kB |
| The tree alone: deflated, and the entropy of its codes | 0.94, 0.74 kB | 4.0, 3.8 kB |
| Asker with C1 only: full, compact | 0.11, 0.12 ms | 0.74, 0.87 ms |
| Compact form: plain, gzip | 63, 15 kB | 116, 40 kB |
| gzip: full, compact | 0.7, 0.5 ms | 4.3, 1.0 ms |

The floor for codes that are taken one by one is 6 bits a node, and deflate is within 5 to 26% of it. A model of each peer's usual children could go lower,
and was not tried. With rows of 5 kB deflated, an answer stays under 14 kB up to about 9,000 paths. The asker writes 1.3 to 1.7 GB/s. A peer that is seldom
asked runs this code interpreted, which was not measured. With the earlier planner, the hard queries had 16,000 paths and took 64 to 76 ms.

The cache of coverages, the cache of segments and the concatenation of deflate streams are deleted. A repeated plan now pays for its tree again.

### Excluded members

Once the paths were cheap, `excluded` was the largest part: 1.7 and 2.5 ms, mostly for the text that names an unfilled column and its rule.
Skipping the stops that hide no excluded member gave 0.6 and 1.5 ms. Describing only the first stop at each peer gave 0.5 and 0.2 ms.

## Peers behind a broken mapping

When a leaf's layout breaks its two-way link, every peer is listed as `layout_changed`. Listing only the leaf would be
false, because rows can cross the link and return in another form. With `hub.t` mapped to `leaf.t`, and `leaf.t` to
`hub.u`, a query of `hub.u` on six peers returned a row of each, and none after the leaf renamed its column. Without the
mapping to the leaf, only the leaf is listed.

The list is not always minimal: a query of `hub.t` lost only the leaf's row, and listed all six too. A broken mapping has
no compiled rules, so the planner must assume that it could produce anything. Planning it under the old layout would
not tell what its repair will do. [Retained layouts](retained-layouts.md) later made the old rules the definition.
