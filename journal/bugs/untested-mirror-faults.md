# Full disks, slow links and several mirrors had not run on real processes

- **Found by:** the review of release 0.2.0's evidence.
- **Full disks:** The history checker's fault gives `EFBIG`. A model testing the core filled `tmpfs` and ext4 file systems instead, under recorded load, in six runs of `d6678de5` with voters, owners and mirrors. No row was wrong and no change was lost.
- **A slow link:** `mirror_on_slow_link.py` limited an owner of `583816dc` to 2 Mbit/s with `tc`. A publish of 15 MB of random text took 59 s. Meanwhile all 260 queries for the owner's rows were complete, in 0.31 s at most.
  The mirror then answered with a new row for the killed owner.
- **Fix, test and cost:** None for those, since nothing failed.

## The models

Two breadth-first searches extend the [earlier ones](../mirrors.md#the-protocol). They are exhaustive within their bounds, are not proofs, and are not part of this repository.
They found three bugs, each of which then showed on real processes:

| Bug | State |
| --- | --- |
| [A replaced mirror erased the last copy](replaced-mirror-erases-last-copy.md) | Fixed |
| [Four voters started without the changes that they had saved with a fifth](missed-promotion-of-fifth-voter.md) | Fixed |
| [A voter's disk from before a revocation confirms an old version](former-incarnation-confirms.md) | Fixed later |

### Mirrors

One owner and three candidates start from a published snapshot. Any mirror can be replaced at any time, commits and assignments arrive arbitrarily late, and each member erases by its own stale manifest.
No commit may follow that of a later publish. The owner or an assigned mirror must have the snapshot if no disk is lost, and, if the publish listed a mirror, after the loss of any one disk or of only the owner's.

| Mirrors | Further publishes | Lost disks | States, with the fix |
| --- | --- | --- | --- |
| 1; 2 | 1 | 2 | 5.0; 10.8 million, no violation |
| 3 | 2 | 1 | 10.1 million, no violation |
| 1 | 2 | 0 | 27.5 million, no violation |
| 1; 2; 2 | 2 | 1; 1; 0 | Not finished in 3 to 4 minutes, no violation until then |

Six weakened variants fail: the code before the fix, no compare-and-set of commits, none of assignments, a supervisor without a copy, no kept version for a staged file, and a report that ignores the snapshot's id.
Two mirrors do not survive any two lost disks during a replacement, which is not promised.

**A lead that was not tried on real processes:** Those searches deliver a mirror's report of its copy at once. If the report is delayed while the mirror is dropped, erases its copy and is assigned again, it lists a holder without a copy.
That mirror corrects the list at its next reconciliation. The snapshot is lost if, before that, the last true holder is dropped and the owner loses its disk. The trace has 15 steps.

### Voters

Five voters make a fixed series of changes, and then one edit. A voter can lag, miss its removal, or return with any earlier log, and any subset can answer a start, a read or an election.
No majority may confirm, or elect, a state without an acknowledged entry. With two old disks and no witnesses, only entries of four or more voters count.

| Changes | Without witnesses, two old disks | With witnesses |
| --- | --- | --- |
| Remove two | 21,162 states | 256,174, five old disks |
| Add two | 398,504 | 3.3 million, three old disks |
| Add one, remove another | 502,879 | 5.6 million, five old disks |
| Remove one, add another | 120,654, with the fix | 1.7 million, five old disks |
| Remove one, add it again | 55,647, with the fix | 676,471, five old disks, if a start reads the newest incarnation's mark |
| Replace two | 18.7 million | 3.2 million, one old disk; two did not finish in 4 minutes |

None of these has a violation. Without the condition in the fifth row, two old disks give the open bug, and one does not.
Eight weakened variants fail: the code before the fix, a start with one voter absent, a start by the voter's own configuration, a read by the first configuration, no comparison with the mark,
confirming before the replay, no wait between two changes, and two voters in one entry.

### Not modelled

- **Mirrors:** several owners, capacity, leaves, named mirrors, more than two snapshots, the fence of undecided commits, queries during a replacement, and that withdrawn files are erased in time.
- **Voters:** terms and competing leaders during these changes, the refusal of a majority of empty disks, the versions that members have seen, stale directories, and `peer recover`. Each voter's witnesses are one register.
  The [search with three witness groups](../voter-recovery.md#changing-the-witnesses) was not repeated.
