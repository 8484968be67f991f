# Four silent owners were unreached although their mirror ran

**Found by.** A model testing snapshots and mirrors.

**Symptom.** With four paused owners and a timeout of 2 s, a query listed all four as `timeout`.

**Cause.** `SnapshotReads` hedged nothing while more than three reads, and more than a quarter, were slow.

**Fix.** After a third of the remaining time, it hedges all slow reads.

**Test.** `SnapshotReadsTest.mirrorAnswersForAnyNumberOfSilentOwners` failed before.
`snapshots/silent_owners_unreached_despite_mirror.py` exited with 0 in two runs. Its `--control` failed one of 29 queries in the
first, at a load average near 90 on 32 cores; that answer listed the live asking peer as `timeout` too. It exited with 0 in the
second, at about half that load.

**Cost.** In an overloaded network, reads that take a third of their time are sent twice.
