# A slow member cost small members their rows, or turned a wide answer into 503

- **Found by:** a model testing deadlines.
- **How it showed:** Beside 90,000 rows, three healthy members with 10 rows were `timeout`. 66,000 rows of 61 columns got 503 at any timeout.
- **Cause:** The wait ended when exactly the merge time of the present rows was left, and that time ignored their width.
- **Fix:** While only stalled probes are outstanding, the reserve is half as large again, plus one row for every 20 cells. Applying it to every wait would cut off healthy members that are still sending.
- **Test:** `RowFetchTest.stalledPeerAndALargeOneDoNotCostTheRowsOfASmallOne` and `waitForAStalledPeerEndsEarlierForWideRows`.
- **Script:** `deadlines/large_answer_drops_replies_of_healthy_members.py`, `deadlines/known_k33_wide_rows_refused_instead_of_partial.py` exit with 0, with and without `--control`.
- **Cost:** A query with many rows gives up on a slow member earlier.
