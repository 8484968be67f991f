# Leads that nobody has followed up

Models that attacked the fixes since 0.2.0 listed these. They come from reading the code, unless marked as seen.

| Area | Lead |
| --- | --- |
| Registry | Fencing starts at the peer, so a request that waits in a paused peer's socket runs after its client gave up. |
| | A distant voter's suspension may lose its fencing token each time to a member that saves the same mapping in a loop. |
| | `RegistryPublisher.publishChanges` drops a notice that arrives during a publication. |
| | A copy made between `peer join` and the first `peer run` has no `location`. |
| | A founder whose backup lists no other member sees no join receipt if the members poll other voters. |
| Snapshots | A delayed commit of the first of three failed attempts names a deleted file. |
| | A mirror that is cut off from the voters misses a switch to live, a leave, or its own removal. |
| | An owner without its snapshot file, whose mirrors are down, withdraws no removed table. |
| | An owner may be unable to fetch a snapshot with equal rows from a mirror of 0.2.0. |
| | MariaDB's driver may hold a wide row before any limit applies. |
| Mappings | Any administrator can skip the refusals of a member's first mappings with `first_load=true`. |
| | Seen: line endings of CR alone change a literal that spans lines. |
| | Seen once in nine runs under load, cause unknown: the script for a drafted table that is withheld failed. |
| | The `cards` mappings of the letters example turn a name of one part into NULL. |
| Databases | A replaced function behind a user-defined cast; a reloaded time zone behind PgBouncer; a load balancer that sends the check of a silent statement to another server. |
| | Seen: `ofViewsThatMergeSpellings` with `-DprobeSeed=2 -DprobeValueCount=200` is refused on MySQL. |
| Load | Seen on a saturated machine: overload gave 20,809 `deadline_exceeded` and only 7,467 refusals with 429. |
| | Seen: the accept gate also refuses `/ready`. While threads are refused, blocking routes answer 500, not 429. |
| | Seen on a saturated machine, also with 0.2.0: a join of 50,000 rows with six `OR` alternatives reached its timeout of 60 s. |
| | Four busy PostgreSQL sessions may occupy all carrier threads, which mapping samples need too. |
| Tools | Seen: `1962.00` and `1962.0` both import as 1962. |
| | A chain file that is cut between two certificates still serves the first alone. |
