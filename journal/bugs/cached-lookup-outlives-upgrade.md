# Cached lookups of 0.2.0 outlasted a rolling upgrade

- **Found by:** a model testing the operator's tools.
- **How it showed:** An upgraded coordinator was asked `note <> 'lost'` on long text while the snapshot member still ran 0.2.0. With every peer upgraded, the answer stayed `complete` and empty.
- **Cause:** `LookupCache` keys an entry by state id and manifest revision, and an upgrade changes neither. It had stored the [wrong lookups](snapshot-empty-long-text.md) of the old release.
- **Fix:** A report of lookups has a `read_revision`, and a relay stores none below its own. That covers owners, mirrors and live members, and needs no commit at the upgrade.
- **Test:** `LookupCacheTest.lookupsOfAnEarlierReleaseAreNotStored` failed before.
- **Script:** `cached_lookup_outlives_upgrade.py` failed before, and passes now.
- **Cost:** Two bytes in each report. An upgraded relay sends every subquery to a peer that still runs 0.2.0, and no longer covers it from the cache while it is down. Not timed.
