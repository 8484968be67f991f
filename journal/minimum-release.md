# One minimum release for the network

**Problem.** Each fix of an answer came with its own caveat and code for peers that lacked it: a screen for the subqueries that an old mirror
got wrong, a name suffix that made such a mirror fail, a second way to hash a diff. Fixes in the coordinator had only a line in the changelog. The
exact aggregates would have needed one more such mechanism. Peers could not even compare releases: 170d5c1c and 597893b4 both say 0.2.0.

**Options.** None was timed; the first three failed on reading the code of 597893b4.

| Option | Why not |
| --- | --- |
| A new kind of Raft entry with the minimum | Old coordinators follow the graph, and refuse a delta with an unknown `oneof` case. They would stop at that version. |
| Each member publishes its number with its offer | An old leader drops the field and answers "saved", so members would have to poll. An old follower drops it from its log. An old build never resets it. It makes one directory version for each member. |
| The leader revokes the roles of old members | The administrator would have to grant each again after its upgrade, and the last old coordinator needs an exception anyway. |
| **The leader copies the numbers from the members' polls into their directory entries** | Chosen. |

The voters already collect every member's last poll. The leader saves all changed numbers in one version, and only once every voter has itself
replied with one, so no voter drops the field. Old members ignore it. The minimum is not stored: it is the lowest number of a voter, and it cannot
fall because an older member cannot become a voter. A number lags a restart by up to one survey, 10 s.

**What it costs.**

- An old member sends rows instead of counts, so a count over more of its rows than the row limit is `partial` until it is upgraded.
- An owner whose only mirrors are old is unreached while it is down.
- If the voters are upgraded first, the first upgraded coordinator gets all queries of upgraded askers. The manual therefore puts the voters last.
- An old asker still chooses among all coordinators, and an old coordinator among all mirrors. No change of ours reaches that code.

**Deleted.** `OldMirrorScreen`, the sender of the `/1` suffix, the hashing of diffs without ordinals, the guess of a transfer's base, and change requests
without a fencing token; last in d9dcdbd2. A wrong guess was that the suffix could go altogether: coordinators of 597893b4 send it to every mirror,
so receivers still strip it. `pinLayouts` stays, since summaries of stored snapshots now need the layouts.

The tests that ran 170d5c1c only to obtain its files now extract them from three archives, and run their peers in the test's process.

**Checked.** Eight processes of 597893b4 were upgraded one at a time under queries and publishes, with the voters in the middle. Of 620 answers, 508 were
complete and 112 listed only the member that was restarting; every row count was within what the covered members hold. With old members allowed to count,
`MinimumReleaseTest` fails on the count of quotients.
