# Confirming the version of a query

## Problem

Each query must use a version that includes every change acknowledged before it arrived, 400 times a second. The p99
must hold in the minute in which the registry's leader is paused. An election takes about 5 s, which is 8% of that minute.

## Options

Five voter processes (C1 only) with 3,200 mappings, and 30 clients, over TLS on loopback. One run, on a machine that
other work kept at a load average near 100.

| Option | Normal | Leader paused |
| --- | --- | --- |
| Ask the leader, which checks with a majority (measured as a redundant change, one at a time) | p50 2.8 ms, p99 11 ms | Stalled for 3,947 ms |
| **Ask any majority for its applied version** (400 a second, open loop) | p50 0.9 to 1.1 ms, p99 4.7 to 7.6 ms | p50 1.4 ms, p99 11 ms, maximum 14 ms |
| Leases | Not built: they depend on clocks, and on processes not pausing | |
| Push, and acknowledge once all coordinators have the version | Not built: a dead coordinator blocks edits, unless leases come back | |

The majority read costs the voters 0.95 to 1.02 ms of CPU a confirmation, for three messages. That is 4% of the budget of
25 ms a query. A read asks the three voters that answered last time, and the other two after 10 ms or a failure; that
delay is the p99 with a paused leader. Asking all five at once was not measured.

Up to four reads run at once, and further callers share the next. With one at a time, a caller would wait up to two round
trips, which is 100 ms between two sites 50 ms apart. Sharing saves little: 400 queries/s over 30 coordinators leave
75 ms between two queries at one of them. With two coordinators it saves more, so they now share a read for up to 20 ms:
see [postgres-fdw.md](postgres-fdw.md#each-change-alone).

## Why it is right

The leader acknowledges a change only after a majority read shows it applied. Any later majority contains one of those
voters. Three things could break that:

1. **A restart forgets what was applied.** The commit mark is not synced, so a voter confirms only once it has applied the
   last index of its recovered log, or an entry of a later term.
2. **The voters change.** Each reply carries its configuration, and a read needs a majority of the newest one seen.
   Configurations differ by one voter, and the leader starts a change only when a majority has applied the previous one.
   A majority of any outdated configuration thus reveals a newer one.
3. **A deposed leader answers from an old state** that a change is redundant or invalid. It first makes a majority read,
   in which no voter may know a later term.

The wait in the first sentence is needed in practice. Without it, `RandomFaultTest` saw a stale confirmation on both
seeds tried.

A confirmed version may be ahead of the acknowledged one, and a later query may then get the lower one. Both are
committed, and no promise forbids it.

## Getting the graph

The first design pushed deltas over a long poll, with a second loop for a coordinator that fell behind. Both would have
loaded the first 5.7 MB. Now the long poll returns only a status, as a confirmation does, and any status that shows a
newer version starts one paged fetch from that voter. That adds a round trip to a push, but a paused voter cannot hold a
coordinator back. A follower had compiled an edit 8 ms (p50) and at most 22 ms after its acknowledgement, over 60 edits.

## The cost within a query

200 peers on 32 reserved threads, commit 173af34 with a temporary switch in `Coordinator`, the mix at 400/s without churn,
15 s on a new cluster for each run:

| Confirmation | p50 | p99 | CPU per query | At the voters |
| --- | --- | --- | --- | --- |
| **Overlapped with execution** (two runs) | 36, 35 ms | 63, 63 ms | 16.7, 16.0 ms | 0.9, 0.8 ms |
| Before execution | 36 ms | 64 ms | 16.8 ms | 0.9 ms |
| None, which breaks the guarantee | 36 ms | 64 ms | 16.8 ms | 0.6 ms |

On loopback only the voters' 0.3 ms is visible. Overlapping can pay only with distant voters, which was not measured.

## The registry at 800 peers, before witnesses

A generated network of 800 peers and 3,200 mappings, of which 5 voter processes (C1 only, 256 MB heap) and 30 clients
ran, over TLS on loopback. One run on a 32-core AMD EPYC machine that other work kept at a load average near 100, so
the times are upper bounds.

| Figure | Value |
| --- | --- |
| Confirming a version, 400 a second | p50 1.1 ms, p99 7.6 ms (the worst of three periods of 10 s) |
| The same while the leader is paused | p50 1.4 ms, p99 11 ms, maximum 14 ms |
| CPU of all voters for one confirmation | 1.0 ms |
| Saving an edit, with its warnings | p50 231 ms, maximum 468 ms |
| From the acknowledgement until a follower has compiled the version | p50 8 ms, maximum 22 ms |
| `raft.log`; `members` | 5.7 MB; 51 kB |
| Live heap of a voter; of the leader; for the compiled graph at a coordinator | 17 MB; 33 MB; 16 MB |
