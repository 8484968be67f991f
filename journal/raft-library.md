# The Raft library, and what had to be built around it

## Problem

Members, layouts and mappings need a replicated log that survives a power loss of all five voters and the loss of any
two disks, old disks included. 795 of 800 processes must not load the library at all.

## Options

| Library | Finding | Source |
| --- | --- | --- |
| Apache Ratis 3.2.1, 3.3.1 | Stale `LINEARIZABLE` reads in 19 of 32 trials: pause the leader, write through its successor, read from the resumed leader | A probe before this code; not repeated |
| sofa-jraft 1.4.1 | Passed that test, but brings 73 MB of jars with an old Netty and protobuf | The same probe |
| MicroRaft 0.9 | The application supplies transport, storage and serialization, so it runs over the existing TLS connections | Its sources, and the tests below |

MicroRaft was chosen. Only its log replication, elections and group changes are used. Reads take another route
([version confirmation](version-confirmation.md)), so the pause test (`VoterProcessTest`, 0 stale in 32 trials with
`-DpauseTrialCount=32`) says nothing about MicroRaft's own linearizable queries.

## What its sources showed

- **A follower must never lose an entry.** The leader does not move `nextIndex` below `matchIndex`, so a voter with an
  empty disk would be stuck until the next election, and would vote meanwhile. `Recovery` therefore runs before the node
  starts, and copies the most advanced log file. It insists on the leader's answer because only that log covers all that
  the voter acknowledged before.
- **Snapshots at other indexes are unsafe after a restart.** The next periodic snapshot keeps 10% of an interval of old
  entries, and `RaftLog` then moves its head before the restored snapshot. This was read, not reproduced. The plan to
  snapshot by size was dropped for a fixed interval of 128 entries, and `peer recover` starts at a multiple of it.
- **A node stops when it applies its own removal**, also on replay. An endpoint is thus a name and an incarnation.
- **The default executor keeps its timers after termination**, and with them the state of every stopped node. The first
  version used it; `RaftExecutor` replaces it.
- **Heartbeats are timed on the wall clock.** It gets a monotonic `Clock`.

## Choices

- **An entry is a validated delta with its base version**, not a command. Followers then need no SQL parser, an upgrade
  cannot make replicas disagree about validity, and an entry validated on an outdated state is ignored.
- **One list of revisions** serves as snapshot, history, delta and old versions. At 3,200 mappings a snapshot is 5.7 MB,
  takes 0.1 s to encode and 0.3 s to load in a cold JVM, so chunks and compression were left out.
- **SQL text is the stored truth.** The price is a first compilation of 3.4 s wall and 6 CPU-seconds with C1 alone, or
  4.1 s and 12 CPU-seconds with C2 as well, in a cold JVM without an AOT cache. A later version takes 5 to 9 ms.
- **A network is founded offline**, with all layouts and mappings in version 1. One cycle check over the whole graph took
  0.5 s. The check with warnings took 0.14 to 0.19 s a mapping, which 3,200 single requests would turn into 8 minutes.
- **Retention is by bytes.** A first design used 7 days on the leader's clock, but it needed the byte limit anyway, and a
  wrong clock could have dropped everything.
- **Heartbeat every 1 s, timeout 4 s.** No query waits for an election, so a slow failover is cheap and flapping is not.
  Shorter timeouts were not measured.

All times are single runs on a machine at a load average of 60 to 100.

## Fault tests

`RandomFaultTest` stops, isolates (one way too), wipes, rolls back and replaces voters under edits and confirmations.
Seeds 2 to 7 with `-DfaultCount=60` gave 360 fault steps, 4,098 acknowledged edits and 165,327 confirmations, with no
violation. Planted bugs:

| Planted bug | Random test (2 seeds) | Directed test |
| --- | --- | --- |
| Acknowledge at commit, before a majority has applied | Caught by both | Not run |
| Recover from any majority, recovering voters included | Missed | Caught by the total-outage test |
| Confirm before catching up | Missed | Missed at first; `confirmsOnlyAfterReapplyingSyncedEntries` was added and catches it |

Power loss is imitated by killing processes and by cutting files. No test here cuts real power.

## A vote that is lost with its disk

This section and the next describe a start without [witnesses](voter-recovery.md).

A recovering voter abstains in the highest term that the others report. That misses a candidate in a later term which
only this voter has heard. With the forgotten vote, that candidate can win although the voter has since voted again, or
has helped to commit an entry that the candidate lacks.

| Option | Finding |
| --- | --- |
| Also abstain in the next term | MicroRaft raises a candidate's term on each timeout without a new pre-vote, so there is no bound. |
| Let votes expire, and wait that long at a start | Safety would depend on the clock of a paused machine. |
| Give each term to one candidate | It prevents two leaders, but not the lost entry. |
| Always recover from all voters | One dead voter would block every restart. |
| **The candidate rereads the votes once it has a majority** | Chosen: `VoteVerifier`. It adds one round trip to an election. |

## A disk from a time of one or two voters

It cannot always be detected. A voter whose disk lists only itself, or whose listed members all missed the later
changes, receives exactly the trusted input of a plain restart, after which it must start. The directories of the other
members narrow it to those two cases. Waiting for all members would let any dead member block a small network, and
would still not close the first case. The voter does not adopt a newer directory that it finds this way, since an
ordinary member could then replace the voters' keys. The price is that a sole voter with members does not restart while
all of them are down.

## A layout that closes a refused cycle

The layout cannot be refused, since the database has changed. The leader checks the member's mappings, and saves a
suspension for each offending one in the same version. Deriving that in `GraphCompiler` would cost every follower a cycle
check for each version, and two releases could disagree. A suspension is a key of its own, so a mapping's history and
`If-Match` show only its target's edits. Earlier builds cannot read a log that holds one.

## Full disks

Seven peer processes, five of them voters, each on a 16 MiB tmpfs that was then filled. One run of each build.

| Full | Check at the leader only | Check at a majority (`DiskSpaceCheck`) |
| --- | --- | --- |
| The leader | Changes refused, although four voters had space | Saved in 0.6 s, under a new leader |
| Three followers | `outcome_unknown` after 30 s, blaming a missing leader; the change appeared after space was freed | Refused within 0.1 s, with the three named |
| An ordinary peer | Its `members` file stayed old after space was freed | Stored by a retry |
| All voters, then killed and restarted | Not run; recovery needed space for a copy of the log | Queries complete, since recovery appends in place |

A wrong guess was that MicroRaft only logs a failed write. A listener that stopped the node made no difference to
`followerResumesAfterFailedWrite`, since the library treats that failure as fatal, and was removed.

## Further rules of the protocol

- A voter whose role was revoked and granted again confirms nothing with a disk from before that grant.
- A voter applies a change only once more than half of the voters have stored it, also if their number is even.
- If a voter takes over 250 ms to send the first MiB of a new version, a peer whose queries wait for it asks a second voter too.
- A query that names a version needs a majority too, since it lists members that have left as `unreachable`.
- Other changes overtake the edits of mappings that wait for their check. A retry that changes nothing, or is refused, makes a version that holds only its request id.
- Each attempt of a change gets a fencing token from the leader, which refuses it after a higher one for the same mapping or member, or after an election. A request that
  loses its token has precedence for 3 s. The peer uses a token only after it has checked that its client still waits.
- A publish commits by compare-and-set on the data version of the member's previous one, with a changed layout in the same log entry. A member that leaves keeps a manifest
  without a snapshot, so that a request from before cannot commit if the name joins again.
- A publish ends the long polls of its owner, its mirrors and the peers that hold the graph. The network's first one ends all polls.
- Every 10 s, each voter tells its address to one member that has not polled for 25 s, which repairs a restore from before a move.
- An idle voter sends one heartbeat a second and the members' last contacts every 10 s. A witness holds up to nine marks of under 1 KiB, and gets two requests a minute from each of those voters.
