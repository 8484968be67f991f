# Hedges for silent owners were also sent for every read in an overload

- **Found by:** the comparison of the independent workload `peak` with release 0.2.0, on 800 snapshot members.
- **How it showed:** In the second minute after a cold start, `d6678de5` refused 79%, 3% and 9% of the queries, and 0.2.0 refused 1%, 0% and 0%.
- **Cause:** [The fix for silent owners](silent-owners-not-hedged.md) sends every read to the next replica after a third of its time. In an overload all reads take that long, so each was sent up to three times.
- **Fix:** A coordinator hedges about 2,000 such reads in 30 s. An outage needs few, since an owner that has lost to a hedge is avoided for that time.
- **Test:** `SnapshotReadsTest.overloadDoesNotHedgeEveryRead` counted 4,000 hedges without the limit.
- **Script:** `snapshots/silent_owners_unreached_despite_mirror.py` still exits with 0.
- **Rerun:** `8dbb5341`, which has this fix among others, refused 0.01% in each of three runs, and 0.2.0 at most 0.22%. The fix was not measured alone.
- **Cost:** If a site falls silent during an overload, its members can be listed as `timeout` although their mirrors run.
