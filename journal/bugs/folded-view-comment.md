# A comment in a folded view swallowed its condition

- **Found by:** a model testing the operator's tools, as a lead.
- **How it showed:** In a test only: under `>-`, YAML joins the lines, so `-- note` hides a following `WHERE is_public`.
- **Cause:** The text was taken as YAML gave it.
- **Fix:** peer.yaml is refused if a view has a line comment and several lines, unless it is a `|` block.
- **Test:** `PublishingTest.refusesAFoldedViewWithALineComment`.
- **Script:** None.
- **Cost:** Such a file must be corrected before the peer starts.
