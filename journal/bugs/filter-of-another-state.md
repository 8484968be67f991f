# A filter from a lagging standby was stored under the primary's token

- **Found by:** a model testing the connectors.
- **How it showed:** A committed row was missing from `complete` answers.
- **Cause:** The build's new connection never compared its state with the version.
- **Fix:** The build validates its snapshot, and needs the version's state id.
- **Test:** `FilterBuilderTest.discardsAFilterFromAConnectionWithAnotherState`.
- **Script:** `connectors/postgres_filter_built_on_lagging_standby.py` exits with 0, with and without `--control`.
- **Cost:** None.
