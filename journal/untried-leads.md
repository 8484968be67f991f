# Leads that nobody has followed up

Models that attacked the fixes since 0.2.0 listed these. They come from reading the code, unless marked as seen.

| Area | Lead |
| --- | --- |
| Registry | A fetch of the graph still waits if two voters are slow, or if a link slows down after the first page. A fetch of the member directory has no hedge. |
| | Seen once each: a change took 5.8 s to fail with two of four voters down; a coordinator took 1.3 s to load a version while a voter restarted, and refused five queries. |
| | Seen: with three of five voters and too few witnesses, a change's error names a dead voter, not the witnesses. |
| | Witnesses with full disks answer reads, so they are never replaced. |
| | Seen once: a member that is down while every voter's key is replaced never returns. |
| | Seen: a member that has just joined again answers 404 for a moment. |
| | History compaction has hardly run under faults. |
| Snapshots | A view that is deleted during the upgrade stays if `accepted-layout.json` is lost too, while the database is down or has a table of its name, or if the peer ends before it has withdrawn it. |
| | `ChecksumVfs` has run only on x86-64 Linux. |
| | Seen: a MariaDB row of 117 MB gave `timeout`, not an error that names the row. |
| | Seen once: `cluster start` reported a missing snapshot during a switch from live. |
| | A live member that has joined again and later switches to snapshots may be unreached during its first export. |
| Mappings | Seen once in nine runs under load, and not in 27 later ones: the script for a drafted table that is withheld failed. |
| Views | A view that is renamed and loses most of its columns in one edit counts as new. |
| | `ORDER BY 2` or `GROUP BY 2` over a `*` whose columns move; a view whose source table is renamed while one of its columns is withheld. |
| | A `UNION` with `*, literal` in one branch and `literal, *` in the other, when both tables gain a column. |
| Foreign keys | Joining a declared foreign key inside the member's database, which could link several spellings of one parent value. |
| Load | Seen, also with 0.2.0: two joins with `OR`, of 10,000 and 50,000 rows, reached timeouts of 20 and 60 s. |
| | Send queues are outside the memory budget, so many slow receivers could exhaust a relay's heap. One try did not show it. |
| | Seen once: a member was unreachable for 11 s after one gateway had left and joined again, while its other gateway was paused. |
| Tests | Seen once in 31 runs, on a saturated machine and without a log: the two tests of `answers.test.js` that need the killed `vienna` failed. |
| Tools | `peer import` takes a row such as `1; Goethe; 1793` in a file with commas for a short row. |
| | The cluster commands do not trust the own certificate of a peer on another host. |
| | A peer tries only the first address of a host name. |
| | Seen: concurrent commands can log a harmless `Failed to delete old native lib` of sqlite-jdbc. |
