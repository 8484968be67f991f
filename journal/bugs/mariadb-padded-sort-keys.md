# Sort settings failed or delayed ordinary reads of MariaDB and MySQL

- **Found by.** A model testing the clients and connectors.
- **Symptom.** A MariaDB view with `ORDER BY mediumtext LIMIT 1` in a subquery took 5 ms a row. In MySQL, one JSON value of 400 KB failed a sorted page.
- **Cause.** A sort with `LIMIT` pads each key to `max_sort_length`, and two such keys fitted the buffer of 32 MiB. MySQL sorts selected JSON values within its buffer of 256 KiB.
- **Fix.** The buffer for whole keys is 8 MiB, so such a view falls back to keys of 16 KiB. After error 1038, MySQL reads the table with a buffer of up to 256 MiB.
- **Test.** `ServerReadTest.sortOfAMediumtextHasShortKeys` and `largeJsonValueFailsNoSortedPage` fail without the fix.
- **Script.** `mariadb_view_sort_times_out.py`, `mysql_json_column_fails_sorted_page.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** That subquery, and a sort by several `TEXT` columns whose keys exceed 550 KB together, now compare only 16 KiB, as other sorts of `MEDIUMTEXT` do. A limit of 256 KiB for all sorts was tried: it took 0.26 ms a row, and still merges longer texts.
