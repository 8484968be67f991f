# One slow member caused refusals at an idle coordinator

- **Found by:** a model checking recorded requests.
- **How it showed:** Two thirds of the queries got 429.
- **Cause:** A query kept the permit for large queries while it waited.
- **Fix:** It frees that permit while only stalled probes are outstanding.
- **Test:** `AdmissionControllerTest.largeQueryThatWaitsForAStalledPeerFreesItsPermit`.
- **Script:** `history/slow_member_causes_refusals.py` exits with 0, with and without `--control`.
- **Cost:** Queries that resume together can exceed the number of permits. Their memory is still counted.
