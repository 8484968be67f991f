# Table-by-table copies stopped every query of the network

- **Found by:** a model testing the fixes of keys and layouts.
- **How it showed:** Six members with one layout copied each other's 20 child tables, and each mapping omitted one. Once a seventh linked those tables to a shelfmark, even the queries of an unrelated member got 503 after 20 s. Release 170d5c1c answered them.
- **Cause:** `CompiledGraph.addInheritedNodes` made a node for each subset of links that some path passes on, without a bound, and every query needs the compiled graph.
- **Fix:** A column that a mapping leaves NULL is linked like an undeclared column of its name and type, so those copies have equal links. That link cannot be wrong, since the column has no value. A peer gets at most 32 further nodes; past that, the mapping also counts as broken in the plan, with a warning that names `references`.
- **Test:** `InheritedLinksTest.copiesThatOmitTablesShareTheirLinks` and `tooManyCombinationsOfLinksGiveAPartialPlan`. Both had 939 nodes for three peers.
- **Script:** `inherited_links_multiply_nodes.py` exited with 1, and now exits with 0, also with `--control`.
- **Cost:** Availability: past the limit, as with differently named columns in such a mesh, queries through that peer are `partial` until it declares the columns.
