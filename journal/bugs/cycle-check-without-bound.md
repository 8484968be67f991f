# The cycle check of one save blocked all changes

- **Found by:** a model testing resource limits and process lifecycles.
- **Symptom:** A two-way link over 100 delimited fields, numbered off by one, kept the leader busy for minutes.
- **Cause:** `CycleCheck` limited the number of states, but neither their size nor the replay of closed walks.
- **Fix:** One check has 250 million units of work, about characters read, plus 0.5 million for each changed mapping. The states have a total size, and the proofs of all components share 6 s. Past the limit the mapping is refused with a remedy. A clock would not do, because a layout change on a busy leader would then suspend correct mappings. On a generated `extreme` network of 1,000 peers, six single mappings took at most 15 million units, the 176 of the largest hub 55 million, and all 61 million. The correct link of 100 fields takes 75 million, in 1.3 s.
- **Test:** `CycleCheckTest.boundsTheSearchOfARecordWithShiftedFields`.
- **Script:** `lifecycle/cycle_check_blocks_all_changes.py` passes, also with `--control`.
- **Cost:** A finite cycle past the limit is refused unless the planner proves it finite. Other changes still wait for the seconds that a check takes.
