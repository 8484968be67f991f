# Manifests and mirrors

## Problem

Among 800 members some are always down. Estimated under the benchmark's churn, 15% of the answers are partial with live members, and 0.3 to 1.8% with
snapshots but no mirrors. A member that is down for days makes every query that it can match partial. Copies cure that, but each copy is
a new way to return withdrawn rows, or to lose acknowledged ones.

## The protocol

A model of one member, one mirror, a relay and a query was searched exhaustively, in 35 and 53 million states. Each of 22 weakened variants failed.
Those that shaped this code:

| Variant | Failure | Here |
| --- | --- | --- |
| No compare-and-set, or one on the snapshot id | A delayed publish restores withdrawn rows | `ManifestValidator` compares the manifest version |
| The layout in an entry of its own | A snapshot is read under another layout | One entry; a separate layout is refused |
| No rerun, or a `version` query without a majority read | An acknowledged publish is ignored | `Versions`, `NetworkView` |
| The mirror replaces its copy before the commit | The committed snapshot has no copy | The staged copy is a second file |
| Unlisted files are deleted | A delayed commit names a deleted file | `SnapshotRetention` keeps the base version on disk |
| The mirror has no whole copy, or follows an older version | No progress | Fallback to all rows; files are named by id |

That model has neither several mirrors nor their replacement. One rule was added by reasoning: only a member that holds the snapshot may replace a
mirror, since the replaced one erases its copy. A [later model](bugs/untested-mirror-faults.md#the-models) showed that this is [not enough](bugs/replaced-mirror-erases-last-copy.md).

## Manifests

| Option | Result |
| --- | --- |
| A revision for each publish | Rejected by calculation: 19,200 versions a day, seven times the rate of edits, each of which drops the plans and shortens the retained history |
| A second Raft group | Rejected: layout and manifest need one entry, and a query would need two majority reads |
| A map beside the revisions, with its own counter | Chosen. After 140 publishes the graph is the same object, and a test holds the log under 8 KB. |

Manifests are never deleted, so the delta from any data version is the set of those revised since, and needs no history.

A change of the mirrors must not fail the compare-and-set of an export that has run for an hour. Each manifest therefore has two numbers: `version` for
publishes, and `revision` for any change.

A retried request that changes nothing normally saves its id as a version. For manifests that would have made graph versions during elections. They
state what they expect instead, so a late attempt is refused or harmless.

With `--mirrors 2` every member is a mirror, so "mirrors follow all manifests" would wake all 800 for each publish. The long poll instead carries the
data version and the number of the manifests that name its sender. The number reveals a dropped assignment without any record of it.

**Missed at first:** a voter without witnesses compared its log only with the mapping versions that members had seen. Restored from a backup, it would
have served a withdrawn snapshot. Data versions are now compared too, and hashed. The hash has no history, so a coordinator notices a reused number only
when the voters reach its own.

## Transfer

| What a 0.1% change of 972 MB takes | Size |
| --- | --- |
| Row diff | 0.37 MB |
| Changed pages | 19 MB |
| Content-defined chunks | 41 to 360 MB |

The model stores a diff before the commit and applies it afterwards, because it updates one file in place. The store's files are immutable, so a mirror
can build the new file before the commit and keep the old one; the commit only decides which is named. That makes a publish wait for the mirror's indexing.
In return a listed mirror has verified the hash and has the disk space, and can answer as soon as the publish is acknowledged. Applying afterwards would have
left it unable to answer for the length of a build. Only this form was built.

Mirrors pull. One path then serves a publish, a catch-up, a replacement and an owner's restore, and the owner's request only says what to pull.

Chunks share a connection with queries. By calculation, four chunks of 64 KiB in flight give 2.6 MB/s at a round trip of 100 ms, and hold a query for
200 ms at 10 Mbit/s. The window therefore follows the round trip, and allows 5 ms of queueing. That was tested against a model of a link, not a real one.

Measured once on loopback, with 1.5 million rows (309 MB, a snapshot of 516 MB), on 24 shared cores at a load average near 100:

| | Result |
| --- | --- |
| Whole copy to an erased mirror | 182 MB sent; 32 s with indexing; the mirror's peak RSS 258 MB |
| Queries that reach the owner and the mirror meanwhile, p50 and p99 | 5.8 and 14 ms; before 7.8 and 18 ms; afterwards 4.9 and 12 ms |
| Publish of a 0.1% change, with one mirror | 210 KB sent; 11.6 s |

## Choosing mirrors

| Option | Result |
| --- | --- |
| The leader assigns them | Rejected: it knows neither who runs nor the true disk use, and a first publish needs its mirrors before the commit |
| Rendezvous hashing | Rejected: the manifest stores the choice, so stability gains nothing, and the load is uneven |
| Probe two random members for each mirror, and take the least loaded | Chosen. The mirror enforces its own capacity. |

## Retention

A replaced snapshot should stay for the longest query timeout, 10 minutes, but withdrawn rows should leave other members' disks soon. The owner keeps
its last two for 10 minutes, and a mirror keeps one until it has been idle for 10 s. A slower query is partial only if the owner is down too.

## Faults

Twelve members with five voters and two mirrors each ran for 150 s, with about two publishes a second. Eleven times, two random members were killed (2), paused (4), or
killed with one disk erased (5). All 7,027 answers were complete. None had a row older than the last acknowledged publish, and all answers with one data version agreed.
Of 296 publishes, which also went to members that were down, 23 failed and 39 listed fewer than two mirrors. 35 s after the end, each mirror's files held only the last rows.

Among 32 members with two chosen mirrors each, one member mirrored at most four others. With the loss timeout at 5 s, an owner and one of its mirrors were
killed together; the other mirror had a replacement after 6.4 s, and an answer was complete after that mirror was killed too. An expelled mirror was replaced in 1.3 s.
