# What `peer init` drafts

Real catalogs lost values without notice (`c. 1799` in an integer column), counted 55 letters as 88 without `records`, and
relayed nothing through rules that join a lookup table. Their administrators cannot be expected to know that.

A finding becomes a setting if leaving it out loses values or miscounts: `types`, `records`, `peer_scoped`. It stays a comment
if accepting it has a cost of its own. Code rows are copied to every member, a default lets foreign rows pass a filter,
and a guess about row numbers hides a column.

## Scanning

A sample was rejected: one odd value among millions is the case to find. So all rows are read, but no text column that is
not a key, since no other type would keep more of it. Three runs each, on a machine with a load of about 80 on 32 cores:

| Database | Seconds |
| --- | --- |
| SQLite, 1.7 GB, 15.6 million rows, in the page cache | 9.7, 10.5, 9.6 |
| MariaDB, one table of 2 million rows | 9.5, 9.6, 8.9 |

Blank text and `0000-00-00` change no type. They hold no information, and would turn most date columns into text.

`status` scans on request for 2 s, and says how far it came. A background scan would read a 40 GB catalog for a figure that
nobody asked for. Counting while queries run would miss exactly the rows that an index probe cannot find.

## Records

A leaf table with a foreign key is not enough: `letter (person_id)` would make persons the records. A table is drafted as
part of its parent if the key is never NULL, is named after the parent or is in the primary key, the table has no title, and
the parent is no person, place or container.

| Catalog | `records` | Proposed code tables | Other findings |
| --- | --- | --- | --- |
| ArchivesSpace | `date`, `linked_agents_rlshp`, `name_person`, `name_authority_id` | `enumeration`, `enumeration_value` | three flags |
| AtoM | `event` and the three translation tables | `term`, `term_i18n` | two date columns with zero days; `lft`, `rgt` |
| Koha | `items`, `biblio_metadata` | none | `branchcode` is peer-scoped |
| Omeka S | `value` | `property`, `resource_class`, `vocabulary` | `is_public` |

The first version drafted AtoM's `relation`, `slug` and `status` as parts of `object`, the supertype of all entities. That gives
a letter a second record again, so a supertype is now only proposed. The rules were written with these four catalogs at hand, and most
names that they know are English. AtoM's draft status, a row of `status`, is not recognized as a flag.
