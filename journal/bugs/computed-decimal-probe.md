# `IN` missed a view's computed decimals

- **Found by:** a model testing the connectors.
- **How it showed:** The values that a scan showed found no row.
- **Cause:** MariaDB and MySQL compare more digits than they send.
- **Fix:** The probe compares the value that is read.
- **Test:** `ServerProbeTest.ofComputedDecimals`.
- **Script:** `connectors/mariadb_computed_decimal_probe_misses_rows.py` exits with 0, with and without `--control`.
- **Cost:** A view's decimal with a fraction uses no index.
