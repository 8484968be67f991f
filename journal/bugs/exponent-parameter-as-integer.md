# `query --params '[1e1]'` divided as an integer

- **Found by:** a model testing the queries.
- **How it showed:** `pages / ?` was NULL for 7 pages, where `pages / 1e1` and the same JSON over HTTP gave 0.7.
- **Cause:** The command wrote the parsed number without its exponent, as `10`.
- **Fix:** A decimal without a fractional digit is sent with an exponent.
- **Test:** `ClientCommandTest.numberParameterKeepsItsType`.
- **Script:** `command_line_exponent_divides_as_integer.py`.
- **Cost:** Not timed.
