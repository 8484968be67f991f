# The PostgreSQL port read some cast constants as NULL

- **Found by.** A model testing the clients.
- **Symptom.** `'TRUE'::boolean`, `'3.50'::numeric` and JDBC's `setDate` under a cast gave a `complete` answer without rows. JDBC writes such casts itself in its simple mode. `setTimestamp` missed its row.
- **Cause.** The query language's `CAST` is NULL for a text that is not canonical. The port removed JDBC's offset from a date only after an error, which a cast never raises. A timestamp is published as text without an offset.
- **Fix.** `ConstantSpellings` gives a constant that is cast its canonical spelling, or refuses it. A date always loses its offset. A parameter without a text type that has the form of JDBC's timestamp is refused, since the
  published column no longer says whether the offset should be applied or ignored.
- **Test.** `PostgresClientsTest.constantUnderACastHasItsValueInPostgres` and `timestampWithAnOffsetIsNotComparedAsText` fail without the fix.
- **Script.** `jdbc_date_parameter_misses_rows.py` and `postgres_port_cast_of_literal_is_null.py` exit with 0.
- **Cost.** A client that sends such a text without a type, as psycopg does, must now declare it. JDBC keeps a statement's earlier type, so a `setTimestamp` after a `setString` of the same parameter is still text, as in PostgreSQL.
