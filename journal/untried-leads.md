# Leads that nobody has followed up

Models that attacked the fixes since 0.2.0 listed these. They come from reading the code, unless marked as seen.

| Area | Lead |
| --- | --- |
| Registry | A founder whose backup lists no other member needs a voter whose join it signed, to notice the restore. |
| | A voter that is stopped as reverted logs no reason. |
| | A clone with a changed address could be refused if `location` held the address. Every change of address would then need an operator's step. |
| | A crash of `peer recover` between rewriting the log and deleting `publish.state` leaves the refresh on. |
| Snapshots | Damage that a file of 0.2.0 already had in its Bloom filters or word index can hide rows until the next publish. |
| | A delayed commit of the first of three failed first publishes can name a deleted file. |
| | A view that is deleted during the upgrade stays if `accepted-layout.json` is lost too, or a stored table takes its name. |
| | `ChecksumVfs` has run only on x86-64 Linux. |
| | Seen: a MariaDB row that is too wide gives only "Error while streaming resultSet data". |
| Mappings | Seen: `MAKE_KEY('l', TRIM(code))` in every use groups by value, and crosses two letters with one shelfmark. The manual keeps links only through reversible functions. |
| | Without `SET KEYS`, a key from two joined tables groups by value, and only the sample checks it. So it does under `SET KEYS BY ROW` if no rule is its parent rule. |
| | Joins through `TRIM` or `UPPER` have not run beside 0.2.0, nor as a self-join. |
| | Seen once in nine runs under load, cause unknown: the script for a drafted table that is withheld failed. |
| Views | Dropping the first of two equally named columns of an SQLite `SELECT *` view gives the accepted name to the second. |
| | Renaming a `SELECT *` view in `peer.yaml` accepts all its columns. |
| | A statement that meets a repeated local time in a MySQL view scans its table, so it may be `partial` at a few million rows. |
| | A `UNION` view over MyISAM on MySQL may be refused when its repeated read picks other spellings. |
| Foreign keys | A hierarchy or a column with two parents misses spellings if a referenced column starts no index, the collations differ, or a view replaces a parent. In PostgreSQL it also does if the case-insensitive column is not first in its key. |
| | Siblings of an unpublished parent miss spellings if that parent is shared but not listed in `peer.yaml`, or if they have a second foreign key. |
| | A PostgreSQL foreign key on a composite type, a user-defined range or an array of a domain, or from `time` to `interval`, compares as text. |
| Load | Seen on a saturated machine, also with 0.2.0: a join of 50,000 rows with six `OR` alternatives reached its timeout of 60 s. |
| | Whether a long query takes a detour that is found while it waits for a silent member. |
| Tools | `peer import` takes a row such as `1; Goethe; 1793` in a file with commas for a short row. |
| | The cluster commands do not trust the own certificate of a peer on another host. |
| | Seen: concurrent commands can log a harmless `Failed to delete old native lib` of sqlite-jdbc. |
