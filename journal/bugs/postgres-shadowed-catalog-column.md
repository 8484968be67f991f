# A boolean alias changed the `information_schema` column of its name

- **Found by:** a model comparing catalog queries with PostgreSQL after the fix of [boolean columns](postgres-boolean-column.md).
- **How it showed:** A subquery with `is_nullable = 'YES' AS is_nullable ... WHERE is_nullable = 'YES'` returned no rows, unlike before that fix. As before it, `to_regclass('letter')::text` and `('letter'::regclass)::text` gave a number, and `typisdefined OPERATOR(=) 't'` was false.
- **Cause:** The list of column types omitted `information_schema`. The end of an operand was sought beyond its cast to text. A comparison in `OPERATOR()` was not recognized.
- **Fix:** The list has both schemas, the operand ends at the cast, and `OPERATOR()` is removed around comparisons.
- **Open:** A computed integer does not equal a quoted number, as in `typlen + 1 = '5'`: `computedIntegerEqualsItsQuotedSpelling`, expected to fail. The translator has no integer types of expressions, and no fix was attempted.
- **Test:** Four rows of `PostgresServerTest.expressionWithoutATableHasItsPostgresValue`.
- **Script:** `catalog.py`.
- **Cost:** Not timed.
