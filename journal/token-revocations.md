# Revocations of personal tokens are log entries

## Problem

Revocations had a replication protocol of their own, with its own quorums and its own copy at a change of the voters.
It had [three bugs in a row](bugs/restore-revives-tokens.md), each a problem that Raft had already solved for the registry, and two cases stayed open.
`RevocationExchange`, `RevocationStore`, `RevocationCopier` and `RevocationKeeper` (461 lines) were last in d9dcdbd2.

Now the member refuses the token, saves its id in the log, and answers 503 until that commits. At a start it reads its ids at a confirmed version.

## How the ids are stored

| Option | Outcome |
| --- | --- |
| A new kind of `Change`, once all voters are upgraded | Not built. Every member that follows the graph decodes the same deltas, so one coordinator of 597893b4 would stop for good. Waiting for all 800 members means 503 for months. |
| A new field of `Member` or of a manifest | Not built. Old voters drop it at their next snapshot. In `Member`, each revocation would also send all ids to all members. |
| Pages of ids as advisory suspensions, under a name that no mapping can have | Chosen. It overloads a record type, which `RevokedTokens` hides. Old voters store, serve and recover the pages unchanged, so only the leader must be new, and the read is the existing history request. |

A page has 512 ids (5.5 KB), since a revocation rewrites the last one and that counts against the 12 MiB of history. The limit of 131,072 ids is 1.4 MB of a member's 4 MiB,
and 2.6 times the tokens that it can hold at once. The member stops creating tokens at that limit, so that it can revoke each one that exists.

Any member may save ids for another, because the only copy from the old release can be at a former voter. The limit counts by author, so nobody can use up another's.

## A wrong guess: the log alone is enough

A network that `peer create` founds has one voter. Restoring its whole state directory reverts the log with the token file, and `peer recover` would then revive the token.
The old design survived that, since other members held the ids. Two things keep that guarantee (found by reasoning, then tested by `recoveryOfARestoredSoleVoterRevivesNoToken`):

- With at most two voters, a voter's revocation also makes a directory version. Members that hold no graph would otherwise see it up to 20 s later.
- Those members then back up the ids (`RevocationBackups`), in the old release's files. The acknowledgement does not wait for that, or any stopped member would block it.

The same class imports the old files and answers members that are not upgraded yet. Without that answer an old member takes "unknown request" for "no revocations".
So about half of the old mechanism's job remains, without write quorums or the copier, and the change adds more lines than it deletes.
Invalidating all tokens of a recovered voter was rejected: after an ordinary recovery that destroys up to 50,000 valid ones.

## Before the voters have answered

Personal tokens get 503. Accepting them after a "clean" shutdown is unsafe, since a backup of a stopped peer has that mark too. The refusal costs little: without a majority, queries
get 503 anyway. The read needs no leader, and its retry has no backoff.

## Checks

One run each, on a loaded machine, with real processes of 597893b4 and of this change:

| Run | Result |
| --- | --- |
| Rolling upgrades with one and with three voters; each member's token files are restored at its upgrade, and an old member's after every step | No acknowledged revocation was lost, and all queries were complete. |
| A revocation at a new member under an old leader | 503 after 9.9 s. It was saved without a further request once the leader was new. |
| A new leader with two old voters, which then restart, answer alone, and run the old `peer recover` | The ids survived each step. |
| An acknowledged revocation | 30 to 90 ms, and 30 to 70 ms in the old release. |

`RestoredTokensTest.anyMixOfEarlierFilesRevivesNoToken` replaces each file of a member by a random earlier state or by none, six times. It does not revert a voter's log.

## What remains

- A revocation that got 503 exists on one disk only, so a restore of that disk loses it.
- A restored sole voter accepted its revoked tokens while every member with the backup was down. That was [fixed later](bugs/revoked-token-stays-valid.md).
