# The regression scripts and an upgrade on the final code

All runs used c938108c, on 8 cores of a host with a load average of 100 to 190. They show correctness, and say nothing about latency.

## Scripts

The README's demo worked from a fresh clone, and `examples/letters` counted 8,209. Of 198 reproduction scripts of earlier bugs, 185 exited with 0, among them all 14 field cases and both stress scripts.
17 of those 185, on database engines and mappings, only print their results, which were skimmed. Those for MySQL or MariaDB that take the engine as an argument ran on MariaDB.

| Script | Result | At 520b8552 |
| --- | --- | --- |
| `delayed_retry_overwrites_change` | **A regression, now fixed.** A `DELETE` got 503 in both runs. | Passed twice |
| `known_k4_k5_cold_start_answers_late` | Failed: 471 of 3,041 and 875 of 3,200 responses were late, nearly all refusals on new connections. Late refusals at a cold start are a known issue. | Not run |
| `recover_prefers_uncommitted_log` | Its setup failed three times: the old leader appended too few changes. | The same |
| `sqlite_wal_other_user` | Its setup failed, because the user `daemon` may not run this host's Python. | Not run |

The regression came from 2d1a56a9, which keeps a silent connection for 10 s while the other host acknowledges its pings. A stalled TCP proxy acknowledges too, so a member lost all voters for that long.
Connections to voters are replaced after 1 s again. The script then passed in its one run, and the new test fails without the change. The effect at 800 peers was not measured.

Not run, or interrupted, for lack of time: `postgres_rows_are_encoded_after_timeout`, `slow_disk_blocks_deadline_timer`, `word_search_blocks_deadline_timer`, `cached_plans_exhaust_coordinator_heap`,
`one_query_crashes_coordinator_and_voters`, `saved_mapping_fails_all_queries`, the three `refused_thread*` scripts, the load generators and the refusal cases.
`delayed_change_undoes_later_save` needs nft and `clock_correction_stops_refreshes` needs libfaketime, which the host lacks.
About 60 failures were discarded and those scripts repeated, because two runners had deleted each other's temporary directories.

## Upgrade from 597893b4

Members restarted one at a time, in the changelog's order, under `peerquery bench` with a mapping edit every 15 s. Each network had 24 `hard` members of 1 MB.

| Run | Queries | Wrong | Failures |
| --- | --- | --- | --- |
| Snapshots with two mirrors, and publishes: the coordinators | 6,743 | 0 | 51%, from before the first restart. None in the last 120 s, with new coordinators and old members. |
| The same network: all other members | About 6,140 | 0 | 19, all refused connections |
| Live, 3 commits a second | 6,743 | 0 | 66%. The cores were saturated, and restarts came up to 96 s after their declared outages. The voters restarted after the load. |
| Live again, at 15 queries a second in place of 25 | 3,897 | 0 | 7.5%, mostly members that restarted outside their declared outage |

The live networks listed the same 96 mappings and 24 members afterwards. All 24 snapshots kept their mirrors, but were published again during the run.

The benchmark's live commits change no answer. So a second check inserted, updated and deleted rows at nine members, two of them with snapshots, and compared four queries with SQLite after each commit.
It upgraded the coordinators first in one run (530 commits, 1,736 answers), and the ordinary members first in another (418 commits, 1,627 answers). No answer was wrong, and between restarts none was partial.
The new coordinators answered from table copies in both.

**Open:** an upgraded coordinator needed 28 to 46 s to be ready, and 93 s without start-up caches. Most other members needed 3 to 15 s. The warm-up and the host's load are the likely causes; 520b8552 was not compared.
