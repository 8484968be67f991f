# Some edits of a snapshot's view had the same hash

- **Found by:** a model testing the core, from reading the code.
- **Cause:** An edit was detected by `String.hashCode`, which is equal for `'Aa'` and `'BB'`. The view's old rows would have stayed published until the next publish.
- **Fix:** The 32 bits now come from the SHA-256 digest. No release stored the earlier value.
- **Test:** `PublisherTest.viewsWithTheSameStringHashCodeDiffer`. It has no script, and did not run on real processes.
- **Cost:** Not timed.
