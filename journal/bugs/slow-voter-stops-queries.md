# One voter's slow link made a coordinator refuse all queries

- **Found by:** a model testing the core.
- **How it showed:** One voter of three had an uplink of 1 Mbit/s. After a save of 1.5 MB, the coordinator that polled it answered 503 for 11 to 13 s.
- **Cause:** A peer runs one fetch of the graph at a time, from the voter that reported the version first.
- **Fix:** If the first page takes 250 ms, the next other voter that reports a newer state is asked too (`HedgedRequest`). The one that delivers it supplies the other pages.
- **Test:** `GraphFollowerTest.slowVoterDelaysNoVersionThatAnotherVoterHas` and `slowPageIsRequestedFromTwoVotersAtMost`.
- **Script:** `slow_voter_stops_queries_after_large_save.py` had no refusal in six saves.
- **Cost:** At most one more page of about 1 MiB for a fetch. If the coordinator's own link is the slow one, that page takes up to twice as long, so its timeout is now 60 s. Not timed.

A fetch still waits if both voters are slow, or if the link slows down after the first page.
