# Oversized values on database servers

A server's driver holds whole rows before it returns a value, so one cell of 200 MB could exhaust a peer's heap.

| Option | Outcome |
| --- | --- |
| Check the length in the peer | Not built: the driver has allocated the value by then. |
| `left(value, limit + 1)` | Not built: it counts characters, so four times the limit can arrive. |
| Test the length in `WHERE` | Not built: the row would be missing without an error. |
| **A `CASE` in the select list that tags each value, and gives NULL for an oversized one** | Chosen. Conditions do not change, so indexes apply. |

The tag also distinguishes a stored NULL from the NULL that MariaDB and MySQL compute for text over `max_allowed_packet`.

Many wide rows are the same problem. MariaDB streams without round trips, so its driver now holds one row. For
PostgreSQL, `maxResultBuffer` bounds a fetch. Results with `-Xmx96m`, one run each:

| Data | Change | PostgreSQL 15 | MariaDB 10.11 |
| --- | --- | --- | --- |
| One value of 200 MB | The `CASE` | `database_error` | `database_error` |
| 300 distinct values of 1 MB | `maxResultBuffer` with 512 rows a fetch; one row for MariaDB | `database_error` | `row_limit` |
| 300 equal values of 1 MB | Also 16 rows in the first fetch, and later fetches by the widest row | The one row | The one row |

The time that the `CASE` and the second fetch add was not measured.
