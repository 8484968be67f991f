# A harvest trusted clocks, and lists that were not whole

- **Found by.** A model testing imports, and one reading the code.

| Symptom | Fix | Script |
| --- | --- | --- |
| A clock that was once ahead kept withdrawn records. | A future day forces a full harvest, and `from` is the earlier of both clocks. | `oai_wrong_clock_keeps_withdrawn_record.py` |
| An empty or short list withdrew records for a week. | An empty one fails. So does one that misses `completeListSize` by more than the last did. Any other full harvest that loses records is repeated at the next refresh. | `oai_empty_reply_loses_records_for_a_week.py` |
| A repeated request skipped a page of an endpoint with a cursor. | After a broken transfer, a short list or a repeated token fails. | None |
| One page under ever new tokens never ended. | A repeated page fails under any token, as do 1,000 empty pages in a row. | `oai_harvest_never_ends.py` |
| A redirect, a date in `Retry-After` or a surplus token failed the harvest. | Each is handled. A redirect to another scheme is still refused with its target. | `oai_redirect_is_refused.py`, `oai_retry_after_date_is_ignored.py`, `oai_last_token_fails_harvest.py` |

- **Cause.** Nothing compared a list with its announced size or the last catalog, or a stored day with today.
- **Test.** Nine tests of `OaiHarvestTest` fail without the fix. The scripts exit with 0.
- **Cost.** An endpoint that has really become empty without listing deletions, or whose announced size has become more wrong, needs a new import. A throttled request is tried 12 times instead of 4.
- **Limit.** A skipped page goes unnoticed if the endpoint announces no size and its token never repeats.
