# A flipped bit in the format version kept a peer from starting

- **Found by.** A model testing the registry.
- **Symptom.** `peer run` exited with "has format version 0".
- **Cause.** No checksum covers the version, and an unknown one threw.
- **Fix.** For the files in `registry/`, an unknown version counts as damage, with a warning that names it. One flipped bit gives version 3, so a later format cannot be told from damage. A log is replaced only by that of another voter, and kept as `raft.log.damaged`.
- **Test.** `LogStoreTest.treatsUnknownFormatVersionAsDamage` flips each of the 32 bits. It replaces `refusesUnknownFormatVersion`, which demanded the exit.
- **Script.** `registry/damaged_log_header_stops_voter.py` exits with 0, also with `--control`.
- **Cost.** None.
