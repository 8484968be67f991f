# A member stopped publishing after a repeated recovery

- **Found by.** A model testing the registry's fixes.
- **Symptom.** After two runs of `peer recover` that gave up two publishes, the member stayed `unreachable`, and blamed its own disk.
- **Cause.** It had dropped the id of the surviving publish, and its comparison of versions allows for one recovery.
- **Fix.** `PublishLog` also keeps the last 16 decided requests. Beyond those, a repeated recovery still needs `peer publish`, as the message says: the versions alone would also fit a restored member.
- **Test.** `PublishLogTest.knowsAnEarlierPublishAfterRepeatedRecoveries`.
- **Script.** `repeated_recover_suspends_refresh.py` exits with 0, also with `--control`.
- **Cost.** A larger `publish.state`, in the same format.
