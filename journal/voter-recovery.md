# Voters that resume by themselves

## Problem

At 147c370 a starting voter compared its log with a running majority that included the leader, or else with all other
voters. With one voter down, a clean restart of two others therefore stopped all queries until the fifth returned. So did
a power loss after which one voter was gone or had moved, or three had a torn last append. Yet five voters restored
from one backup started at once, reused version numbers, and a coordinator gave wrong `complete` answers. Each was
reproduced on running peers.

Five voters alone cannot give both properties. If A, B and C commit and C is then restored, C, D and E look intact.
Safety needs write quorum + read quorum > holders + restored disks.

## Options

The models are breadth-first searches, exhaustive within their bounds. They are not proofs, and they are not part of
this repository.

| Option | Finding |
| --- | --- |
| Start from the most advanced log of any majority | Unsafe in the model |
| Ask members for the latest *acknowledged* version | Unsafe: stale reads. MicroRaft cannot undo a commit, so witnesses must come before it. |
| Send marks asynchronously; leave out the term; vote again after a start; compare the last position instead of the highest; confirm at the last index, as before | Each is unsafe in the model |
| Read leases instead of quorum reads | Stale reads when a suspended machine's clock stops. Hourly publishes of 800 members would revoke them every 4.5 s, and the quorum read already overlaps execution. |
| **Marks at six of nine witnesses before each flush returns** | No violation with 3 voters, 3 terms and 3 entries (56 million states), nor with 5 voters, 2 terms and 1 entry. Seven witnesses with quorums of five are the minimum for two absent and two restored. |

With one voter added or removed, the model has no violation either: 3 terms and 2 entries, 2.5 and 3.7 million states.
Successive changes of the voters have a [coarser model](bugs/untested-mirror-faults.md#the-models), and `RandomFaultTest`.

### When witnesses are down

The first design stopped a voter that reached fewer than six witnesses. By count, in a network of 16, stopping five of
the 11 ordinary members would then stop each voter with a probability of 82%, although all five run. The released
program survived that. A mark now also goes to the other voters, and three of those four can stand in for the
witnesses, since every start reads two. Such a flush has the bound of a small network, one restored disk. A start without
six witnesses falls back to comparing logs after 10 s. The models do not cover this fallback; `MarkTest` checks that its
quorums intersect.

### Changing the witnesses

| Option | Finding |
| --- | --- |
| Fix them for an incarnation, and add the voter again to change them | Not built. Each change would copy the log and pass through four voters, and members leave daily. |
| Save them in the registry | Not built. Each change would make a version that no user asked for. |
| **Name them in the mark, and write to the old and new group together first** | Chosen. A network without marks is the case of an empty group, so an upgrade needs no step of its own. |

The model of this step found two faults in designs that had looked right:

1. Two runs of one voter can end the same joint epoch differently, one of them only on a disk that comes back later. A
   start therefore skips two epochs if it finds a joint policy.
2. Skipping before the adopted policy is stored lets a mark at one witness hide a live policy with a lower epoch. The
   start now stores first and skips afterwards. This needed three groups to show, after 5 million states.

The final design has no violation with two groups of three holders and seven epochs (8.4 million states). With three
groups the search did not finish.
Variants without a joint step, without following later policies, or that count any reply as stored, fail. A
fence at enough witnesses to block their quorum stops a former voter (12,318 states). The product refuses the fallback
as soon as one member reports the fence.

### Waiting for the fence

At first the new voter spread the fence after its start, so it could acknowledge changes while returning voters still
found six uninformed witnesses each. `peer recover` now sends the directory itself, and rewrites the log only afterwards.
Each member syncs the directory before it replies with the marks that it holds. Four informed witnesses of nine overlap every
quorum of six, so the replies also reveal any later group. Waiting for all members was rejected: among 800, some are always down.

### Four of five voters, without witnesses

The models leave this case out, so here is its proof. Assume at most one old or empty disk, and a fixed set of five voters.

1. An entry that was committed before a disk was lost had been synced by three voters, and a start compares the logs of four. These
   sets share two voters, so an intact log in the comparison holds the entry.
2. The start takes the log with the highest last (term, index). As in Raft's election argument, a log that ends at or
   after one with a committed entry holds that entry too. The starting voter thus regains all those entries.
3. Likewise, an intact voter in the comparison has reached the term of each elected leader. The starting voter adopts the
   highest term and abstains in it, so it neither votes twice in such a term nor follows a deposed leader.
4. An open election could count a vote that the disk forgot. `VoteVerifier` makes the candidate check that a majority holds its votes at
   one time, which reduces this to step 3.
5. A leader that is absent from the comparison could count an acknowledgement that the disk forgot, and commit an entry with
   two copies. But it answers the client only once three voters report the entry as applied, and these copies are real.

So no acknowledged change is lost. Writing step 5 exposed a gap: the leader compared only version numbers, so voters that had
applied a later leader's entry counted too. They now count only in the leader's term, or with the same hash. This was not reproduced.

One case rests on timing. In step 5 a query could see the unacknowledged entry before it is overwritten. The leader would have to keep
its role for the 10 s of the start's wait while no other follower stores the entry. The hash chain then refuses the reused number.

With two old disks, step 1 fails. That is the documented bound.

## Cost

Two runs with 16 processes on a shared machine, on state that the released build wrote. The first had a load average
above 50, and each witness still synced its marks one after another. The builds differ in more than the witnesses.

| Event | First run | Second run |
| --- | --- | --- |
| An edit, p50 of 40, at 147c370; with witnesses | 42; 138 ms | 21; 31 ms |
| 503 for the first query while all voters are down; for the next two, at most | 1.06; 0.13 s | 1.04; 0.02 s |
| 503 for a change | 3.7 s | 3.7 s |
| A complete answer after three of five voters start, with the start of the JVMs | 6.9 s | 2.5 s |
| Three start, one of them restored. Refused for 25 s; then complete after a holder of the change starts | 6.3 s | 2.0 s |
| A complete answer after four start, while eight members are down | 19 s | 12 s |
| All five restored and all members restarted. Refused for 40 s; then all ready after `peer recover` | 23 s | 15 s |

A vote now takes three flushes with a round trip each, so the election timeout rose from 1 s to 3 s. That was not
enough. MicroRaft starts a pre-vote within a second of granting a vote, and with each mark delayed by 900 ms the test
reached term 30 and took 57 s. Ignoring pre-votes for one timeout after a vote gave term 5 and 22 s. Delays of 300 to 600
ms had given terms 5 and 6 without it. One run each.

## Smaller decisions

- **Torn appends.** A power loss can keep any pages of unsynced records, so data after a bad record proves nothing. An
  empty record after each sync does.
- **Request ids of no-ops.** Logging all would add two entries for each start of a peer. Only a retry after an unknown
  outcome can have a second attempt in flight, so only that is logged. Refusals had the same fault. The id lasts as long
  as the history, 12 MiB of changes.
- **Even numbers of voters.** MicroRaft commits with half of them. `MajorityCommitFilter` withholds acknowledgements
  instead of forking the library.
- **A reused version.** A peer could reload the new history, but that would hide the loss of acknowledged changes, and
  plans are cached by version. It refuses until `peer recover` has moved past all numbers that it knows.
- **Finding the voters.** A chain of signed directories would need no trust in ordinary members, but every voter would
  have to keep it for ever. A majority of those who answer was chosen instead.

## Seen on running peers

| Case | Result |
| --- | --- |
| `peer recover` among 16 stopped members; again after the 11 ordinary ones started | Refused after 31 s with their names; done in 2.9 s |
| The four former voters then start without the new one | 503, and no replica starts. With the new voter, the answer is complete. |
| 100,000 edits on five voters, one paused for 20,000 of them, then a restart of all | The log peaked at 6.9 MB, and all five had version 100,001. |
| Two of four voters paused during a change | `outcome_unknown`, and the other two kept their version |
| A join while each voter has 16 stalled uploads of 1 MiB from non-members | Done in 2.6 s |
| Two members are expelled | The relays' channels fell from 10 to 8. |
| 300 queries at a peer whose address space has no room for another thread | All complete, despite 602 logged warnings of failed starts; so were the next 300. |

A summary that is rejected for lack of memory and requested again is covered only by `PredictionTest`.

## The quorums in full

In a network of at least ten members and three voters, each voter keeps its **mark** at nine other members, its
**witnesses**: its term, and the highest term and index that its log has held. No write to its log counts before six
have synced the mark. At a start it reads six marks, and uses its own log if that reaches them, or else copies one that
does. Each voter chooses running members, other voters last, and replaces stopped ones within a minute, and those that leave at once. It logs its choice.
Up to 23 further running members are its **reserves**, which store a mark only if witnesses fail.

| A start, with five voters | Needs | Loses no change despite |
| --- | --- | --- |
| With witnesses | Three voters, and six witnesses of each. A voter with twelve or more reserves also needs half of those, a seventh witness or a fourth voter. | Old disks at any number of voters, and at two witnesses of each voter |
| Without them: under ten members, or six do not answer for 10 s | All five voters, or three running ones with the leader | Two old or empty disks |

- On one machine, queries resume about 6 s after three voters and the other members of a network of 16 start.
- Without witnesses, four voters cannot tell two old disks among them from a plain restart. They wait for the fifth, or for `peer resume`. So replace a voter
  that stays down before the next outage. While a fifth voter is being added, a start of four needs that member too.
- Changes go on without six witnesses while all five voters store the marks instead, or four voters and four witnesses that are no voters.
  Three voters need a majority of the reserves and four witnesses, or five witnesses if there are under twelve reserves. For those changes, the bound
  of the last row holds until the witnesses are back or replaced.
- Under 14 members, some witnesses are voters, and their old disks count as those of witnesses too.
- Without witnesses, three voters need all three, and a voter also refuses a log that ends before a version or data version that one
  of up to 32 other members has seen.
- Reverting a voter's virtual machine together with its memory skips the start. With witnesses, a confirmation therefore needs one voter more than a majority, or else
  a majority in which each has just read its mark at six witnesses, or at four and half of its reserves. A voter whose log ends before that mark logs an error and recovers.
- That does not cover a network without witnesses, several voters that are reverted together, or memory that was saved between storing a change and applying it.
  They and the voters that missed the change can confirm the version before it, except to a member that knows that a majority had it.

### Receipts, with one or two voters

Such disks name no other voter to compare with, and no witnesses. In a network without witnesses, each member therefore stores the newest
version and data version that it has seen, with their hashes. A query or an acknowledgement waits up to 250 ms for that write.

- With one or two voters, each start needs an answer from another member, and refuses a log that ends before what any that answers has seen.
- A member confirms no version below its own. If it returns after such a voter has started, its first request makes that voter
  answer 503 to all members, also if the voter has reused the number meanwhile. Start the voter on its newer disk, or use `peer recover`.
- A member whose key a voter refuses shows it the signed receipt of its join. That stops the voter too, if it signed the receipt and its disk lacks the join.
- The voters also hand on one receipt from each current or former voter. Every 10 s, each shows one member that is down its own join receipt, and the receipt that this member signed. That stops a founder whose disk lists no other member.
- An old disk stays undetected until a member that has seen a later version asks that voter, and is either listed on the disk or has its receipt.
  Nothing else distinguishes it from a plain restart.

### The fence

`peer recover` has each running member store the new directory and refuse the former voters' marks. It rewrites the log only once too few of them have six uninformed
witnesses to form a majority. The new voter announces itself to the members that were down, and a former voter that hears of it retires its log.
The versions jump by 1,048,576, or by a multiple that passes what members can have seen.
