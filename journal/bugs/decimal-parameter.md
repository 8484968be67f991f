# The parameter 2.0 divided as an integer

- **Found by:** a model testing answers, and one testing the clients.
- **How it showed:** `pages / ?` gave NULL for 7 pages.
- **Cause:** Three places made a whole decimal a `Long` before the binder typed it by its value.
- **Fix:** A JSON number with a fraction or an exponent, and a PostgreSQL `numeric` or float, stays a decimal until it is bound.
- **Test:** The case `decimal_parameter`, and `PostgresClientsTest.wholeNumericParameterIsADecimal`.
- **Script:** `answers/decimal_parameter_divides_as_integer.py`, `clients/decimal_parameter_divides_as_integer.py` exit with 0, with and without `--control`.
- **Cost:** None.
