# Queries while a voter fails

## Problem

At 800 peers, all queries [stalled for 0.8 s](live-tail.md#result) after a voter was killed. That is 1.3% of a minute, and so its p99. A confirmation needs no leader, and a dead voter refuses at once.

## Causes

Both were found by reading. The stall was not reproduced at 100 peers, so their shares of it are unknown.

| Cause | At 800 members | Change |
| --- | --- | --- |
| `VoterFinder` counted its 8 s from the last poll that had a leader. A long poll lasts 20 s, so three of five failed polls started a search at once. | About 100 searches, of five voters and five other members each, after the loss of any voter. About 500 in an election. Each new connection is a TLS handshake between two cold JVMs. | The 8 s start with the first poll without a leader. |
| A member changed its voter 50 ms after a failure, and again after each reply without a leader. | All 160 members of the lost voter went to the same next one. In an election all 800 went round all voters. | `PollBackoff` spreads the change over 4 ms for each member, at most 3 s. A member waits once for an election at its own voter. |

The cost is that an ordinary member can learn of a change up to 3 s later after its voter is lost, and 6 s later after an election. Members that follow the graph do not wait.

## Mark checks on a busy machine

A read asked the fifth voter after a fixed 10 ms, and had three voters check their marks at their witnesses. It then kept doing so for a second. On a saturated machine every read is that slow.
At 100 peers on five cores, the threads that only serve marks took 0.17 cores, and the voters 0.4 to 0.8.

The delay is now three mean round trips, from 10 to 250 ms, and the next full read follows after 10 ms, doubling to a second. A paused voter delays a read by that much, until the others are the first choice.
Refused queries no longer get a confirmation. With both changes the voters took 0.3 to 0.5 cores in the same overload, in one run on cores that other work shared.

## Result

100 peers of `irregular` on five shared cores, 150 queries a second, one run of `21a44dec`. The leader's kill failed no query. The slowest took 195 ms in that second, and at most 185 ms in the three before.
From 4 to 11 s after the kill, the new leader compiled the graph on 2.4 cores, and the slowest query took 384 ms. That compilation remains.
