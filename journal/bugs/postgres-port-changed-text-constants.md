# The PostgreSQL port shortened a text that looks like a date with an offset

- **Found by.** A model comparing the port with PostgreSQL through the JDBC driver.
- **Symptom.** `mark = '2021-03-04 -02'` returned the rows of `'2021-03-04'`, which no release does. Under `preferQueryMode=simple`, a `Timestamp` was compared as text, and missed rows.
- **Cause.** The driver's offset was removed from every string and parameter. Only bound parameters were checked for timestamps.
- **Fix.** A plain string and a `varchar` parameter stay as they are. A string in parentheses of its own, which is how the driver writes a parameter, is treated as a parameter without a type.
- **Open.** A parameter without a type, or of the type `text`, looks the same as the driver's date, and is still shortened. `'01'::text::integer` and `0.6::integer` are NULL, as over HTTP.
- **Test.** `PostgresClientsTest.textThatLooksLikeADateWithAnOffsetIsUnchanged` and `timestampThatTheDriverWritesIntoTheSqlIsNotComparedAsText` fail without the fix. Two tests of the open cases are expected to fail.
- **Script.** `postgres_port_differential.py` lists the remaining differences.
- **Cost.** In the simple protocol, a `String` parameter that has the form of a timestamp with an offset is refused too.
