# A member stopped publishing after a recovery that lost two publishes

- **Found by.** A model testing the core.
- **Symptom.** It stayed `unreachable`, and reported a restored state directory.
- **Cause.** `PublishLog` compared its requests with the suspended manifest's version, which the recovery had raised by 1,048,576.
- **Fix.** It subtracts that gap. After a recovery that jumps by a multiple, it can still need `peer publish`.
- **Test.** `PublishLogTest.knowsASuspendedManifestThatIsOlderThanItsRequests`, which had omitted the gap.
- **Script.** `core/recover_suspends_refresh.py` exits with 0, also with `--control`.
- **Cost.** None.
