# MariaDB probes missed accented text

- **Found by:** a model testing the connectors.
- **How it showed:** `code = 'Göt'` found no row in a `CHAR(3)`, nor a name under a prefix index.
- **Cause:** MariaDB reduces a list of keys that are equal under the collation to the first, and truncates that to the index's length.
- **Fix:** A NULL in the list makes it look up each spelling. The property test now has prefix indexes and filled columns. With 500 values for each of 18 collations, it also missed rows of `CHAR(2)` in `ucs2`, `utf32` and `nopad` Unicode collations, which are now scanned.
- **Test:** `ServerProbeTest.ofAccentedKeysThatFillTheIndex` and `underEachMariaDbCollation`.
- **Script:** `connectors/mariadb_accented_key_misses_index.py` exits with 0, with and without `--control`.
- **Cost:** Those `CHAR` columns use no index.
