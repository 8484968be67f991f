# A value from two archives joined no `peer_scoped` key

- **Found by:** a model testing [the origins](key-from-trim-after-network-scope.md).
- **How it showed:** A network-scoped mapping put a siglum from one member before the shelfmarks of another. The join to the key then found nothing in a `complete` answer. 0.2.0 found the rows.
- **Cause:** A value without a scoped column had the origin of its first column, the siglum, and the key had that of the shelfmark.
- **Fix:** A mapping that computes such a value from several joined rows keeps no origins. Neither does one that computes it from one row and also extends its key by an unscoped column.
  A join that computes the value itself accepts the origin of any of its columns.
- **Limit:** Behind such a mapping, joins that do not go by the hidden keys meet by value, as in 0.2.0.
- **Test:** The cases `key_origins_of_joined_value` and `key_origins_of_compared_value` failed before.
- **Script:** `origin_of_value_from_two_archives.py`.
- **Cost:** Not timed.
