# A mirror kept the rows of a first publish that never committed

- **Found by.** A model testing the core, as a lead; reproduced by a model testing the registry's fixes.
- **Symptom.** The owner was killed after staging, and returned as a live member. The mirror still had the copy after 70 s.
- **Cause.** A staged snapshot stays until a later manifest rules out its commit, and a live member sent none.
- **Fix.** A live member that holds such a snapshot commits a manifest without one.
- **Test.** `PublisherTest.liveMemberCommitsAManifestThatReplacesItsUncommittedSnapshot`.
- **Script.** `mirror_keeps_uncommitted_first_publish.py` exits with 0, also with `--control`.
- **Cost.** One data version.
