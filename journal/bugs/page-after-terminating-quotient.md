# A page that ended on an exact quotient missed a row

- **Found by:** the model that fixed [pages of divided decimals](page-by-rounded-decimal.md), by reading.
- **How it showed:** 301 rows had the quotient 1, and one a fraction that is shown as 1. That row had the first title, but was not on the first page.
- **Cause:** The peer sorts exact values. Its last row tied exactly with the page's last, so the next column ended the reading.
- **Fix:** Reading continues through an exact tie if the peer's subquery can fill that column with a repeating quotient. Stored numbers and divisors such as 100 cannot.
- **Test:** `RandomPageTest.fractionThatRoundsToATerminatingQuotientIsSortedByTheNextColumn`.
- **Script:** The same rows on two processes.
- **Cost:** All rows that tie in such a column are read, and a tie on any number decodes that peer's subquery. Not timed.
