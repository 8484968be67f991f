# OVERLAPS matched integers that are no year

- **Found by:** a model testing answers.
- **How it showed:** `OVERLAPS(year, '../1800')` and `NOT OVERLAPS` returned rows with the year 0.
- **Cause:** The test became plain integer comparisons.
- **Fix:** It is unknown outside 1000 to 9999. The reference evaluator shares the parser, so a random test cannot see this.
- **Test:** The case `overlaps_integer`.
- **Script:** `answers/overlaps_matches_integer_that_is_no_year.py` exits with 0, with and without `--control`.
- **Cost:** None.
