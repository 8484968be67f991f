# Many `peer_scoped` keys filled the heap with hidden columns

- **Found by:** a model testing the fixes of keys and layouts.
- **How it showed:** With five members of 60 scoped tables of 41 columns, the voter held 125 MB, and 29 MB in release 170d5c1c. With 250 tables of 21 columns, the second save ended with `outcome_unknown`.
- **Cause:** Each text column has a hidden column for each scoped key, and each of those had its own objects and name.
- **Fix:** Equal hidden columns and their outputs share one instance.
- **Test:** `WideLayoutTest.hiddenColumnsOfManyScopedKeysShareTheirInstances`.
- **Script:** `many_scoped_keys_exhaust_heap.py` now shows 43 MB. With 250 tables all saves and queries succeed, in 152 MB (single runs on a busy machine).
- **Cost:** None. The references still grow with columns times scoped keys.
