# A `POINT` or `VECTOR` column failed queries and publishes

- **Found by:** a model testing the connectors; a model testing queries found `VECTOR`.
- **How it showed:** `database_error`, for `VECTOR` in every table of the member.
- **Cause:** Only `GEOMETRY` counted as binary, and the MariaDB driver throws for MySQL's type code 242.
- **Fix:** Both read as NULL. The code is added to the driver's table by reflection, since only that also covers a view's `SELECT *`.
- **Test:** `ServerSchemaTest.readsSpatialValuesAsNull`, `ServerViewTest.vectorReadsAsNullInTablesAndViews`.
- **Script:** `connectors/mariadb_point_column_fails_table.py` and `queries/mysql_vector_column_stops_member.py` exit with 0, with and without `--control`.
- **Cost:** A dependency on a private field of the driver, which the test guards.
