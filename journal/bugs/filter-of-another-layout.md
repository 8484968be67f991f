# A Bloom filter was attached to another table's column

- **Found by:** a model testing the connectors.
- **How it showed:** After `accept-layout` during a build, searches for stored values were `complete` and empty.
- **Cause:** A filter's key holds table and column indexes, which a new layout shifts without a new version.
- **Fix:** A filter is kept only for the layout that it was read under. A `summary.cache` of another build is ignored, so no wrong filter survives the upgrade.
- **Test:** `FilterBuilderTest.discardsAFilterOfAnEarlierLayout`.
- **Script:** `connectors/accept_layout_attaches_filter_to_other_table.py` exits with 0, with and without `--control`.
- **Cost:** None.
