# The PostgreSQL protocol

## Problem

Researchers use psql, pandas, R and database browsers. Carrying a query is the small part. Before it, each tool sends its own SQL
to `pg_catalog`, with casts, arrays, regular expressions and subqueries that the query language refuses.

## The system catalogs

| Option | Outcome |
| --- | --- |
| Match each client's SQL against patterns | Not built. The SQL differs by client and version, and a pattern ignores the conditions that it does not expect. |
| Embed another SQL engine with a PostgreSQL mode | Not built. It is a new dependency, and still needs the catalogs of the layout. |
| Translate tokens to SQLite, which every peer has, over in-memory catalog tables | Chosen. Written against psql 15, it ran psql 18's listings unchanged. |

SQLite implements `->`, `LIKE`, `GLOB` and `REGEXP` as functions that a connection may replace, so `::`, `LIKE`, `ILIKE` and `~` need
no parser. `MATCH` was the first choice for `ILIKE` and failed: SQLite's own function was called, also after registering one of its arity.
A typed translator has since replaced this: see [catalog-types.md](catalog-types.md).

The hardest SQL asks for indexes, constraints and policies, of which a peer shows none. The first version returned no rows if such a
query failed to compile. SQLAlchemy has the same constructs in subqueries of queries that do have rows. Now any `SELECT`, at any depth,
that requires a row of an empty catalog becomes `SELECT NULL AS ... WHERE 0`.

Savepoints seemed needless in a read-only server, but SQLAlchemy with psycopg 3 could not connect without them.

## Types

A client needs the column types before the rows, and an answer's JSON has none. The asking peer therefore binds the query too, and loads
the parser only if its port is open. That needs no change to the wire format. It binds again if the answer's version has another layout, and
sends no rows whose types differ from those that it described.

Rows are transcoded from the answer's JSON one at a time. A second row format between peers was not worth building: 8,045 rows took 42, 48 and 38 ms through
psql, and 45, 42 and 38 ms through HTTP, on a shared machine.

## Partial answers

A warning alone would let pandas return a short table silently. A partial answer is therefore an error until the session allows it.

## R, and the names of members

RPostgreSQL with DBI and dbplyr, and pandas with psycopg 2 and 3, worked unchanged on the catalog example. RPostgres could not be installed, so
we read its source and sent such statements through psql. Listing a table's fields failed on `generate_subscripts`, and the test whether a table exists
returned 1 for a boolean. Both are translated now, as are `unnest ... WITH ORDINALITY` and `generate_series`, with which JDBC looks up a type.

`RECORD_PEER` keeps returning the short name: it is the start of `RECORD_ID`, and full names need not be unique. `SHOW peerquery.full_names` returns a
table instead. A field in `peerquery.last_answer` was the first idea, but 800 names exceed the 16 KB of a catalog value, which would break `pg_settings`.
