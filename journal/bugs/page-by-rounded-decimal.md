# Pages sorted by a divided decimal skipped rows

- **Found by:** a model testing answers.
- **How it showed:** Paging by `width / 25.4` showed 164 of 240 rows.
- **Cause:** `PageOrder.canPrecede` compared a peer's exact fraction with a rounded answer row, so a tie looked like a later row.
- **Fix:** A peer's next page is read while its last value rounds to that of the last needed row. [A later fix](page-after-terminating-quotient.md) covers a last value that is exact.
- **Test:** `RandomPageTest`, first form.
- **Script:** `answers/order_by_converted_decimal_skips_rows.py` exits with 0, with and without `--control`.
- **Cost:** All rows that tie on such a value are read.
