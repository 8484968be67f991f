# Importing standard formats

A new user with an EAD file, a CMIF file or a workbook was refused. To keep a CSV catalog current she imported elsewhere and moved the file, and one new
cell `um 1790` changed a column's type and broke her neighbour's mapping.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Layouts | The same columns for all XML formats, under the names `unit`, `letter` and `record` | A natural layout for each: a row that passes a CMIF member would lose its parent and description, and each pair of formats would need its own mapping. The price is that `letter` also returns other members' files. |
| Drafts between them | A general rule: tables with the same columns are paired, and then their detail tables | Shipped mappings, which go stale when a member adds a table |
| XML | Woodstox without namespaces, with a resolver that returns empty text | Turning DTDs off loses the internal subset, whose entities are text and whose defaults can say `audience="internal"`. marc4j's XML reader parses whole documents, so not the records inside OAI-PMH. Neither was measured. |
| Workbooks | POI for the package, styles and dates; the shared strings in mapped files | fastexcel-reader is 3 MB with its dependencies instead of 18, but keeps all shared strings on the heap. |
| Refresh | A child process of the peer | In the peer, 20 MB of jars would be on each member's class path, and a large file could exhaust its small heap. They are in `lib/import`, which no peer opens. |
| A new cell of another type | It reads as NULL, with a warning | Changing the type breaks mappings. Failing lets one cell block all withdrawals. If most cells are invalid, the export has changed, and the refresh does fail. |
| OAI-PMH | Only changes if `deletedRecord` is `persistent`, and everything once a week | Always only changes: an endpoint with `no` or `transient` would keep withdrawn records published. |
| Proposed settings | XML gets active `publish: snapshot` and `mirrors: 2`, since it needs them for `source`. Other drafts get comments. | Active everywhere: a script of the last release that replaces `catalog.db` expects a live member. |

## Files that were not used in development

The readers were written from the standards and three samples. Rows were then counted independently, with lxml and openpyxl, in the XML files of five
public repositories (ArcLight, the EAD3 schema, correspSearch, marc4j, pyoai), the four samples, and the workbooks of readxl.

| Format | Files | Rows | Result of the first run |
| --- | --- | --- | --- |
| EAD | 68 | 48,203 | 66 equal. In two, the script also counted a `c12` inside `objectxmlwrap`, which is no component. |
| CMIF | 195 | 63,556 | All equal. Two further files are not well-formed, and were refused with the line. |
| MARCXML, OAI-PMH | 25 | 123 | All equal. Responses without records were refused. |
| `.xlsx` | 47 | | 41 equal in rows and cells, and 4 encrypted ones refused. Two were refused wrongly: `--no-header` took the width from the sheet's `dimension`, which can be wrong. Now 42 are equal; openpyxl cannot read the other. |

Of 20 resaved variants of each of three XML files, only the empty file was refused. A workbook with a sheet "Read me" could not be imported, which added `--sheet`.
A ring of four formats on real processes counted each of its 65,040 records once. It also drew a false `split_record` warning for letters with equal dates, so the ready file now declares `records` for the main table.

## Time and memory

On 8 cores of a machine with a load of 75 to 130, so single numbers vary by a fifth. The large files repeat a real one with new ids.

| Input | Before | After |
| --- | --- | --- |
| EAD, 66 kB | | 1.0 s, 120 MB resident |
| EAD, 522 MB, 1.3 million units | 38 s, 1.4 GB | 41 s, 208 MB |
| CMIF, 548 MB, 903,000 letters | 46 s, 1.5 GB | 26 to 32 s, 210 MB |
| `.xlsx`, 500,000 rows | 24 s, 1.6 GB | 21 s, 420 MB with its mapped texts |
| A refresh of that EAD file, unchanged | | 1.0 s |

Memory was the worst gap, and it was only the default collector's young generation. A serial collector with 32 MB for it gave 230 MB by itself, and took 46 and 49 s in a profiled run.
The profile of CMIF then showed 68% in SQLite's inserts and indexes, which a snapshot never reads. Side by side, three times, the import took 26, 27 and 32 s without indexes and 35, 38 and 41 s with them,
and the catalog 0.8 GB instead of 1.2. Only a live member gets them now. EAD has few headings, and showed no gain.

Untried: parsing and writing on two threads, and a cache of parsed periods, which take 15% of an EAD import.
