# Open: a join with a PostgreSQL foreign table can lose rows

- **Found by.** A model testing live members.
- **Symptom.** One commit replaces a local table and the source of a foreign table in the same database. A `complete` join of the two then lacks rows.
- **Cause.** `postgres_fdw` takes a snapshot of its own at its first read, and cannot import the peer's.
- **Not attempted.** One statement has the same two snapshots, so checksums as for MyISAM would prove nothing. Requiring an unchanged change token would fail each such read on a busy server.
- **Test.** `ServerReadTest.foreignTableOfTheSameDatabaseHasTheStateOfALocalOne` is expected to fail.
- **Script.** `reload_consistency.py postgres 20 fdw`.
