# A running majority survives the loss of a site

## Problem

A stress run killed two of five voters and a third of the members. Every change then got 503 for good, and so did every query once a voter restarted. The advice in the log,
the manual and `network status` was to make a change, or to start voters that ran. Only `peer recover` helped, which suspends all snapshots.
With two voters down, each other one had to store every [mark](voter-recovery.md) at six of its nine witnesses, and needed the same six to replace them.

## What can be done unaided

Lost members look like partitioned ones. If A, B and C save a change, then D, E and an old disk of A must not resume behind the partition. So each write of A's mark must share two holders
with each start, one for the second old disk. It must share one with each check for a memory revert, and with each write of such a reverted process.

| Option | Changes stop at 20%, 33%, 50% lost | Queries stop | Finding |
| --- | --- | --- | --- |
| Before | 24%, 73%, 98% | 1%, 12%, 59% | |
| Declare members lost automatically, as the stress report proposed | | | It is the partition above, so one old disk loses a change. Not built. |
| Write at five witnesses | 6%, 38%, 88% | 6%, 38%, 88% | Safe for two old disks. But the revert check would need five witnesses instead of four. Not built. |
| Write at a majority of 32 members, and at no witness | | | A reverted process could move to new witnesses without meeting the six that hold its mark. Not built. |
| **Write at four witnesses and a majority of up to 23 reserves** | 1%, 16%, 88% | 1%, 16%, 88% | Chosen |

The odds are computed for two lost voters and independent losses in a large network. So the gain costs something: with half of the members lost, queries stop more often, until the command below.
Fewer than four witnesses cannot work unaided, since six others may hold a later mark. [Spreading witnesses over named sites](sites.md) came later.

A write at four witnesses makes a start with exactly six depend on the reserves. That was first built for all sizes, and `RegrantedVoterTest` then failed to start a voter whose three reserves were down.
With under twelve reserves, a write therefore needs five witnesses, and starts are as before.

The reserves are named in the mark, so the joint change of groups introduces them, once all voters run release 1. They get no request while six witnesses answer within 50 ms.
A voter that misses witnesses now looks for others at once, at most every 10 s. The first write of a process does not use the reserves, because the fence of `peer recover` covers only witnesses.

## The command

`peer resume` is the administrator's word that no voter has an old disk, which etcd always assumes. Each running voter then starts from a log that reaches its own and all marks that it can read.
Its writes need only a majority of the voters, until it has new witnesses or 25 s have passed. It still refuses a log behind a version that a member has seen, and stops at a fence.
It also starts four of five voters without witnesses, which [cannot be done unaided](start-without-witnesses.md).

A saved list of lost members was rejected: saving is what fails, and nobody should type 266 names.

## A flush waits for its witnesses

While 800 peers started on one machine, four of five voters logged `is terminating after a fatal failure`, six times in three minutes. A witness had 2 s for a mark, and none if it
counted as silent. The failure left the log's flush as an exception, on which MicroRaft ends the node. The voter then repeated its start, which needs more members than a write, and a leader lost its term.

`FlushMarker` now repeats the write, with a timeout that doubles up to 8 s. For Raft that is a stalled disk, which was handled already. Only a fence or a later mark still ends the node.
A voter that stops during the wait leaves its Raft thread blocked: a return would acknowledge the flush, and MicroRaft logs every exception as fatal.

The stress script of this entry then failed once, while three clusters started on the same cores, and passed without them. One voter lacked only two ordinary holders and the two lost voters, which stops a write only if
those voters are its witnesses. So it had probably kept a group from the time when few members ran, since its retries backed off to a minute. The logs were gone, so that is inferred.
In its first two minutes, a voter with a poor group now retries every 2 s. The script passed with that; the heavier load was not repeated.

## Checks

- `ReserveQuorumTest` enumerates all pairs of quorums of the product's `WitnessGroup`, for three to nine voters and up to 23 reserves, and asserts the three intersections.
  The earlier model of a change of groups assumes only such intersections, and was not repeated.
- The earlier model of Raft with marks got three variants of the start, in which no witness answers:

  | The start takes | Result |
  | --- | --- |
  | Any log that reaches the highest position of its own intact disk, as built | No violation with 3 voters, 3 terms and 2 entries (3.0 million states), nor with 5, 2 and 1 (0.6 million) |
  | Any log that reaches only its last position | A stale read, after 1.6 million states |
  | An old disk that no other voter contradicts | A voter confirms an older version. That is the command's documented limit. |

  That model is not part of this repository, and has no changes of witnesses or voters.

- `WitnessTest` saves a change with four lost witnesses, restores the voter's disk, and starts it with the lost side, which refuses. `SiteLossTest` uses 15 processes.
- One run with 36 generated members lost two voters and ten others, which left a voter five witnesses. The next edit took 1.4 s, all twelve were expelled without the command,
  and answers were then complete. No query failed, and none of 196 answers was wrong. A write at only four witnesses is covered by the enumeration alone.
