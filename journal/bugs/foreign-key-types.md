# Foreign keys on `BIT(64)`, `interval` and `TINYINT(1)` lost joined rows

- **Found by:** a model testing queries, as a lead.
- **How it showed:** A join along the foreign key was `complete` without its row.
- **Cause:**
  - A `BIT(64)` above 2^63 read as NULL.
  - A `TINYINT(1)` in a composite `UNIQUE` was a boolean, so 2 read as NULL.
  - PostgreSQL's `24 hours` references `1 day`, but their text differs. So does that of `1.0` and `1` in `jsonb`, ranges and arrays, and of arrays of `citext`.
- **Fix:** A `BIT` key is read like a `BIGINT UNSIGNED` key. A `TINYINT(1)` that a foreign key references is an integer; one that is only in a composite `UNIQUE`
  stays a boolean. Those PostgreSQL types take their parent's spelling, if both columns have the same type.
  [A later fix](user-defined-foreign-key-types.md) covers user-defined types.
- **Test:** `ServerSchemaTest.joinsRowsThatAForeignKeyLinks` (six cases) and `joinsATinyintInACompositeUniqueKey` failed before.
- **Script:** `queries/foreign_key_types_lose_joins.py` exited with 1 before the fix, and with 0 after it.
- **Cost:** A referenced `TINYINT(1)` changes its type, unless `types` says `boolean`. Reading the schema takes one more statement for each `TINYINT(1)`,
  and two if it is indexed. The PostgreSQL keys cost a lookup for each row. Not timed.
