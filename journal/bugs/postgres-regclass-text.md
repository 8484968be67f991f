# `'letter'::regclass::text` was a number

- **Found by:** a model testing the fix for [concatenated arithmetic](postgres-concatenated-arithmetic.md).
- **How it showed:** A `regclass` or `regtype` that was cast to text or concatenated gave its OID.
- **Cause:** The translator represents both by their OID.
- **Fix:** `TextConversions` looks up the name if the operand ends in such a cast, or is a call of `to_regclass` or `to_regtype`. A `regclass` that is selected without a cast stays a number.
- **Test:** `PostgresServerTest.regclassCastToTextIsTheTableName` was expected to fail.
- **Script:** `concatenation.py`.
- **Cost:** Not timed.
