# Leads that nobody has followed up

Models that attacked the fixes since 0.2.0 listed these. They come from reading the code, unless marked as seen.

| Area | Lead |
| --- | --- |
| Registry | A fetch of the graph still waits if two voters are slow, or if a link slows down after the first page. A fetch of the member directory has no hedge. |
| | Seen once each: a change took 5.8 s to fail with two of four voters down; a coordinator took 1.3 s to load a version while a voter restarted, and refused five queries. |
| | Seen: with three of five voters and too few witnesses, a change's error names a dead voter, not the witnesses. |
| | Witnesses with full disks answer reads, so they are never replaced. |
| | Seen once: a member that is down while every voter's key is replaced never returns. |
| | A voter change does not wait until the new voter has copied the revoked tokens' ids. More than 1 MB of them is untested. |
| | The fence of `peer recover` uses the voters of the old log, and does not notice voters that ran and stopped again. |
| | History compaction has hardly run under faults. |
| Snapshots | A view that is deleted during the upgrade may stay if the peer ends before it has withdrawn it. |
| | A mirror's report that is [delayed across its drop and new assignment](bugs/untested-mirror-faults.md#mirrors). |
| | `ChecksumVfs` has run only on x86-64 Linux. |
| | Seen once: `cluster start` reported a missing snapshot during a switch from live. |
| | A live member that has joined again and later switches to snapshots may be unreached during its first export. |
| Mappings | Seen once in nine runs under load, and not in 27 later ones: the script for a drafted table that is withheld failed. |
| Views | A function that a view calls can read a whole row unnoticed. `ROLLUP (2)` over a `*` is not examined. |
| Foreign keys | Joining a declared foreign key inside the member's database, which could link several spellings of one parent value. |
| | Seen, also with 0.2.0: `reference` takes over 25 s for an SQLite hierarchy of 30,000 rows whose primary key overrides its `RTRIM` column with `COLLATE BINARY`. |
| Load | Seen, also with 0.2.0: two joins with `OR`, of 10,000 and 50,000 rows, reached timeouts of 20 and 60 s. |
| | Send queues are outside the memory budget, so many slow receivers could exhaust a relay's heap. One try did not show it. |
| | Seen once: a member was unreachable for 11 s after one gateway had left and joined again, while its other gateway was paused. |
| | Raft messages alone never start the check for silence, and an accepted connection has no idle timeout. |
| Tools | `peer import` takes a row such as `1; Goethe; 1793` in a file with commas for a short row. |
| | The cluster commands do not trust the own certificate of a peer on another host. |
| | A peer tries only the first address of a host name. |
| | Seen: concurrent commands can log a harmless `Failed to delete old native lib` of sqlite-jdbc. |
