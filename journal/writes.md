# Caches under the members' writes

## Problem

Members who write their databases should use WAL mode, but such files had no version, so nothing was
[predicted](predicted-results.md) for them. At 800 peers that raised the p99 from 66 to 117 ms, and CPU a query from 30 to
47 ms. No benchmark had concurrent writes.

## A version for WAL files

| Option | Outcome |
| --- | --- |
| `PRAGMA data_version` on a held connection | Not built. SQLite shares one WAL index among a process's connections to a file. Two connections that reopen in turn could keep the old index alive after a member restores a backup. Each check also takes a lock. |
| The same on the quick lane's connection | Not built. A check would wait for running subqueries. |
| The log's size and time alone | Wrong: a commit becomes visible after its frames are synchronized, which can be much later. |
| The index's header alone | Wrong for a writer in exclusive locking mode, whose index is in its heap. |
| **The log's status and the index's header** | Two more system calls and no lock. `WalFiles` has the argument. |

An empty index can have the same header twice. Every version is therefore used only once it is older than the resolution
of file times, as those of optimistic reads already were.

The history checker ran on 12 peers, half of them in WAL mode, at commit `b63d435`, with `--seconds 150 --queries 40
--query-variants 2 --writes 0 --cache-probes 1.5 --edits 0.02 --faults 0.05 --seed 51`. It found no violation in 6,951
answers and 274 writes. Each WAL peer built at least four filters.

## When to rebuild a filter

A filter was rebuilt after 32 lookups, with a delay that doubled up to 64 times, whether or not the file had stopped
changing. Now a summary without filters appears as soon as the version is stable, so the relay keeps results again. A
filter follows when the lookups in that version, at 30 µs each, have cost as much as its last build.

## Measurements

100 peers of `generate --seed 1`, with 3 relays and 2 coordinators, on 6 cores of a shared machine at a load average of
about 40. Each cluster ran the full mix at 200 queries/s without churn, for 20 s at each write rate in turn. Old is
`8b7bd1f` and new is `b63d435`, which has unrelated changes too. The WAL clusters alternated. No answer was wrong.

| Journal | Commits of one peer | p99, ms: old | New | CPU a query at ordinary peers, ms: old | New | SQL executions a peer and query: old | New |
| --- | --- | --- | --- | --- | --- | --- | --- |
| WAL | None | 139, 131 | 83, 62 | 10.6, 10.7 | 8.0, 8.2 | 2.25 | 0.70 |
| WAL | One a minute | 120, 142 | 65, 98 | 9.6, 10.4 | 8.3, 9.5 | 2.39 | 0.69 |
| WAL | One in 10 s | 112, 144 | 89, 103 | 9.7, 9.8 | 10.8, 11.4 | 2.40 | 1.15 |
| Rollback | None | 79 | 73 | 8.4 | 8.3 | 0.68 | 0.66 |
| Rollback | One a minute | 89 | 72 | 8.9 | 8.5 | 0.69 | 0.69 |
| Rollback | One in 10 s | 112 | 98 | 11.6 | 10.9 | 1.13 | 1.15 |

The rollback rows show the rebuild rule without the WAL version. Its gain is within the noise of single runs.

With a commit every 10 s, the caches lower the p99 but cost more CPU than having none. The guess was that rebuilds are
too eager. Valuing a lookup at 5 µs gave 9.5, 9.8 and 11.0 ms at the three rates. That run was slower without writes too,
so it decides nothing, and the constant stayed.

Not built: keeping a filter across commits by reading the changed index pages from the log. It would parse SQLite's
b-tree format, and a checkpoint can overwrite frames before they are read.
