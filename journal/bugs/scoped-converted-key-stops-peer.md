# A `peer_scoped` key that was published as a date stopped the peer

- **Found by:** a model reading the upgrade steps.
- **How it showed:** With `types: {entry.written: date}` and `peer_scoped: [entry.written]`, the peer refused its configuration: "no natural key". 0.2.0 ran it.
- **Cause:** An earlier fix removed such a primary key from the layout, and with it the natural key that the scope needs.
- **Fix:** A shared key of one column that loses its uniqueness references itself in the layout. A referenced column is a natural key without being unique, for coordinators of 0.2.0 too. That also covers PostgreSQL tables that others inherit from.
- **Test:** `SqliteKeysTest.convertedKeyKeepsItsPeerScope` failed before.
- **Script:** `connectors/catalog_keys_and_views.py scoped_date_key` could not start its peers before the fix, and exits with 0 after it.
- **Cost:** `peerquery layout` shows the column as a reference to its own table.
