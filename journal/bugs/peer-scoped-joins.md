# Queries joined several `peer_scoped` keys unlike mappings

- **Found by:** the journal of record keys listed it; a model testing mappings reproduced it through `PUT`.
- **Symptom:** Two scoped keys that a mapping fills from one expression crossed rows. A column that it links to one scoped key did not join another, and its member was listed as `unmapped`.
- **Cause:** A column had one hidden path value, which could not say to which scoped key the mapping links it.
- **Fix:** A column has one for each scoped key of its type, which is NULL if only the mapping links it to that key.
- **Test:** The case `peer_scoped_several_keys`.
- **Script:** `mappings/known_k7_peer_scoped_joins.py` now exits with 0, also with `--control`.
- **Cost:** None with one scoped key. With 60 scoped keys in 61 tables of 21 columns, compiling four mappings among three such peers took 653 ms in place of 293, and 36 MB more heap (single runs on a busy machine).
