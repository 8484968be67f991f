# A condition changed a grouped view's rows

- **Found by:** a model testing the connectors.
- **How it showed:** `LIKE` gave a count of 1 where the scan had 3.
- **Cause:** Each engine moves a comparison by code point below `GROUP BY` or `DISTINCT`.
- **Fix:** MariaDB and MySQL get it in a form that they do not move: `rand()` alone failed on MySQL, and MariaDB cached a correlated subquery by the collation. PostgreSQL and SQLite scan the text of a view whose plan may merge spellings. Which spelling a group has remains the choice of the server.
- **Test:** `ServerViewTest.conditionSplitsNoGroup`, `ServerProbeTest.ofViewsThatMergeSpellings`, `SqliteViewTest.probesSelectAmongTheSpellingsThatDistinctKeeps`. Another seed found [a further case](single-key-merges-groups.md).
- **Script:** `connectors/grouped_view_probe_alters_count.py` exits with 0, with and without `--control`.
- **Cost:** Those PostgreSQL and SQLite views use no index for text.
