# Why a start without witnesses waits for all five voters

Since the fix for [two old disks](bugs/two-old-disks.md), a network without witnesses answers no query after an outage of the majority until all five voters are back.
The question was whether queries could resume sooner, with any two disks still allowed to be old.

## The bound

Let a set W of voters be able to acknowledge a change while the others hear nothing, and let a set R resume queries after an outage. Suppose that they share at most two voters.

- Run 1: W acknowledges a change. All voters stop, the shared ones get their disks from before it, and R starts.
- Run 2: the same without the change.

R has the same disks and messages in both runs, also if no other member runs or the network has only its voters. It answers with the old version in run 2, so it does in run 1, where that is wrong.
So each R must share three voters with each W. The argument uses no write by R, so a mode that serves only queries gains nothing. If any three voters may acknowledge, R is all five.

## The designs that remain

| Design | Queries resume with | It gives up | Built |
| --- | --- | --- | --- |
| Any three acknowledge | Five | Nothing else | Yes |
| Four acknowledge | Four | Every change while two voters are down, including their replacement, a publish and a withdrawal. Two lost voters then need `peer recover`. It does not protect what a leader of 0.2.0 acknowledged. | No |
| Voters record beforehand that one is absent, and stop counting it | The other four | Nothing, but it helps only if that voter stopped well before the outage | By hand: revoking the absent voter's role is this record |

So for an outage without notice, no design gives up less: the second trades one kind of availability for another, and breaks the guarantee that a running majority keeps saving. The third
could be automatic. It was not built, because it shrinks the group at each long restart, and four voters tolerate only one more stop.
